# A block that kept a row of results beside a setting was refused

Reports: new, from the [fix for rows of results](new-row-of-results-in-a-block.md).

**How it showed.** A `repeat` block read `run["dt"]`, and then stored a row of results in `run["last"]`, which was `None`. It was refused, although it never read that row.

**Cause.** Any subscript of a container counted as a read of all its items.

**Fix.** A constant key reads only its own entry of a dictionary.

**What remains.** A block that goes on to use its new row is still refused, as is one that reads another item of a list (*row beside a setting*). Trusting a store on an earlier line was tried, but one under an `if` then hid a read, so that was [undone with the trace](new-empty-entries-in-a-block.md).

**Test.** The cases with `nested['row']` in `test_state_that_the_workers_cannot_carry_is_refused` in `python/tests/test_repeat.py`.
