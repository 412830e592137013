# A kernel could not pickle `open`

Reports: new.

**How it showed.** A kernel failed if it pickled something that held `open`. That was a regression, from the flushing of open files, and under Python 3.13 [from that of its other names](new-alias-of-open.md).

**Cause.** Hosts replace `open` by a wrapper around a local function, which pickle refuses.

**Fix.** The wrapper pickles by its name, as the built-in function does.

**Cost.** None.

**Test.** `test_a_kernel_can_pickle_open` in `python/tests/test_open_files.py`.
