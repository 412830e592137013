# The check of undeclared variables missed ordinary kinds

Reports: driver 13.

**How it showed.** A restart silently lost a variable that was assigned under `contextlib.suppress`, a `csv.reader`, an `itertools.pairwise`, a running digest or compressor, or a change to an opened dataset. A loop that could reach a Cython function, such as `rng.normal`, crashed as it began.

**Cause.** What could not be pickled was taken as unchanged, a dataset that had once been unread stayed exempt, and no `with` block was thought to swallow an error.

**Fix.** An iterator that cannot be pickled counts as changed, unless it only wraps others. Digests and `zlib`'s compressors are compared by value, and the standard library's other compressors and decompressors count as changed. A dataset that has been read or written is compared with its file. A `with` block may be left early if its manager is `suppress`, or is the script's own and can swallow; counting every block would warn of each temporary under `np.errstate`. Functions behind `singledispatch` or a library's closure are followed. In a notebook, restart points also hold the variables that only a later cell could read: a number, a string or `None` comes back, and anything else refuses to be used.

**Cost.** A dataset that the loop loads is read once more, and is then hashed like any array. An opaque iterator that the loop can reach and never advances now gives the warning; declare it as scratch.

**Test.** `test_a_variable_that_is_not_declared_is_named`, `test_an_opened_dataset_may_be_read_and_not_changed` and `test_a_later_cell_finds_what_skipped_steps_assigned` in `python/tests/test_restart.py`.
