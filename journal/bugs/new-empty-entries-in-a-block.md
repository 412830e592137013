# A block looked for its last round's result in an empty entry

Reports: new, as *result found with in* and *row read indirectly*, which the [fix for rows of results](new-row-of-results-in-a-block.md) left.

**How it showed.** A `repeat` block stored a result under a new key, or a row of them in the place of `None`. It looked for the last round's with `in`, or through a function's argument, a loop, a computed index or a nested subscript. It was not refused, and each round found nothing.

**Cause.** Reads were guessed from the code, as a name followed by a subscript. But any expression can give the container and the key, and only a run tells whether the read comes first.

**Fix.** A block that may store an item, and can reach a dictionary or a list with `None`, is traced. `_lints/operands.py` keeps a copy of Python's stack, so `_lints/empty_entries.py` sees the real container and key of each look, and whether that entry is still empty. The rule for plain subscripts stays, since the trace gives up at an error of its own or after 20,000 instructions, and is not used under a debugger or `coverage`, or beyond Python 3.13. That rule trusts a store on an earlier line only if the trace was whole.
A cache is spared: a branch that is taken because the entry is empty, and fills it from fields that the block never writes.

**What was tried.** At first the trace had no limit, and took an unknown key for any key, and a copy for a look at every key. A loop of 100,000 rounds in a block then took 9 to 17 s, and 13 of 47 sound blocks were newly refused, such as `step(**settings); settings["cfl"] = u.max()`. It also passed over a debugger's breakpoints. Where it gave up, a store under an `if` hid a later read, which gave a wrong answer.

**Cost.** More blocks are traced. On a busy machine a small one cost the driver 0.9 ms instead of 0.3, and one with a long loop of its own about 0.3 s more. That is paid once for each block, not each round. Three of those 47 blocks are still newly refused (*sound look at an entry*).

**A bug of the trace.** Before Python 3.13, a trace that reads a frame's variables writes them back as it returns. That lost what another thread had assigned with `nonlocal` meanwhile, so `bytecode.variable` now writes them back in the instruction that reads them. The trace also called the `__getitem__` of a list's subclass. It still hashes keys that compare by identity, and asks objects for `__class__`.
Under 3.12, the same writing back gave the variable of a module's comprehension the value of a global, or `None`. So entries are not traced there.

**What remains.** An entry that is filled with a Python number or flag cannot be told from a cache, of which there are too many forms. Nor can a result that never varies, if the other branch only chooses it (*number found with in*). A look is not seen in a copy, in a library's code, by an unknown key, or where there is no trace (*look that is not traced*).

**Test.** `python/tests/test_repeat_entries.py`, which also compares sound blocks with plain loops.
