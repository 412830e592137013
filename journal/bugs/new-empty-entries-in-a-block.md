# A block looked for its last round's result in an empty entry

Reports: new, as *result found with in* and *row read indirectly*, which the [fix for rows of results](new-row-of-results-in-a-block.md) left.

**How it showed.** A `repeat` block stored a result under a new key, or a row of them in the place of `None`. It looked for the last round's with `in`, or through a function's argument, a loop, a computed index or a nested subscript. It was not refused, and each round found nothing.

**Cause.** Reads were guessed from the code, as a name followed by a subscript. But any expression can give the container and the key, and only a run tells whether the read comes first.

**What was tried, and undone.** Every block that might store an item was traced, with a copy of Python's stack, to see the real container and key of each look. That refused both reports, but gave wrong answers to sound blocks. Before Python 3.13, reading a frame's `f_locals` refreshes the dictionary that `locals()` gives, keeps its values alive, and has them written back as the trace returns.

- That lost what another thread had assigned with `nonlocal`. Writing back at once, through `ctypes`, mended it.
- Under 3.12 it overwrote the variable of a module's comprehension, so the trace was turned off there.
- Under 3.11, a function that kept `given = locals()` and then changed an argument found the new value in `given`: three rounds gave 2.5, and a plain loop 4.75. Changes to that dictionary were lost, and a loop over it raised `RuntimeError`.
- What a finalizer assigned with `nonlocal` was lost too: 4.0 instead of 7.0.

So the trace was removed, and with it the trust in [a store on an earlier line](new-row-beside-a-setting.md), which is unsound without it. Another attempt must not read `f_locals` while the script's functions run.

To count every `in` on the dictionary as a read was tried too. It refused a sound cache: `if "area" not in kept: kept["area"] = mask.sum()`.

So was a narrower rule, for a block that tests a constant key, reads the item at once, and then stores a result there on every path. It caught the report's script, but was undone, since a sound cache can have the same form: `kept["area"] = kept["area"] if "area" in kept else mask.sum()`. Only whether the next round would store the same value tells the two apart.

**What remains.** Both reports are open. The older trace of doubtful attributes, in `_lints/first_reads.py`, [no longer reads `f_locals`](new-traced-locals.md).

**Test.** `result_found_with_in.py` and `row_read_indirectly.py` in `testing/known_issues/driver`, which are expected to fail.
