# A block looked for its last round's result in an empty entry

Reports: new, as *result found with in* and *row read indirectly*, which the [fix for rows of results](new-row-of-results-in-a-block.md) left.

**How it showed.** A `repeat` block stored a result under a new key, or a row of them in the place of `None`. It looked for the last round's with `in`, or through a function's argument, a loop, a computed index or a nested subscript. It was not refused, and each round found nothing.

**Cause.** Reads were guessed from the code, as a name followed by a subscript. But any expression can give the container and the key, and only a run tells whether the read comes first.

**Fix.** A block that may store an item, and can reach a dictionary or a list with `None`, is traced. `_lints/operands.py` keeps a copy of Python's stack, so `_lints/empty_entries.py` sees the real container and key of each look, and whether that entry is still empty. The rule for plain subscripts stays, since the trace gives up at an error of its own, and is not used beyond Python 3.13.
A cache is spared: a branch that is taken because the entry is empty, and fills it from fields that the block never writes.

**Cost.** More blocks are traced. On a busy machine a small one cost the driver 0.9 ms instead of 0.3, and a loop of the script's own arithmetic in one ran about 300 times more slowly. That is paid once for each block, not each round. Also, a debugger's breakpoints in them are passed over. A key that only a library could compute is taken to be any key, and copying a container to be a read of all of it, so a sound block that does either before it fills an entry is refused.

**What remains.** An entry that is filled with a Python number or flag cannot be told from a cache, of which there are too many forms. Nor can a result that never varies, if the other branch only chooses it. A look by a library's code is not seen (*number found with in*).

**Test.** `python/tests/test_repeat_entries.py`, which also compares sound blocks with plain loops.
