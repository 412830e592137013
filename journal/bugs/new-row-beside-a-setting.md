# A block that kept a row of results beside a setting was refused

Reports: new, from the [fix for rows of results](new-row-of-results-in-a-block.md).

**How it showed.** A `repeat` block read `run["dt"]`, and then stored a row of results in `run["last"]`, which was `None`. It was refused, although it never read that row.

**Cause.** Any subscript of a container counted as a read of all its items.

**Fix.** A constant key reads only its own entry of a dictionary, and counts only if the block has not yet stored that entry, and [was traced](new-empty-entries-in-a-block.md) to its end. At first a block that went on to use its new row was still refused.

**Test.** The cases with `nested['row']` in `test_state_that_the_workers_cannot_carry_is_refused` in `python/tests/test_repeat.py`.
