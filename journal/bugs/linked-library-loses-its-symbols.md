# The C library replaced a linked library's functions and variables

**Found by** an independent tester (a model), on compiled kernels.

**How it showed.** A model in a library of its own defined `gamma` and `daylight`. Kernels that linked to it got 1409.2 for 1.4, and 2.1e-314 for 12.5.

**Cause.** A worker's own libraries come first in the search. [The earlier fix](own-function-is-replaced.md) covered only functions, in the file with the kernels.

**Fix.** A name that a shipped file exports, and that the process has already, is spelt otherwise in every copy. The alias has the same GNU hash, so no table is rebuilt, and the shipped files keep their order among themselves. `RTLD_DEEPBIND` would also have bypassed the watch on files. Allocators, weak symbols, symbols with versions and files with no GNU hash table are left alone.

**Cost.** One look-up for each exported name, when a worker first loads a library.

An independent tester (a model) found that `optind`, `environ` and their like must keep their names, since the C library uses them itself, and that `dlsym` must try the new names.

**Test.** `test_a_linked_library_keeps_its_symbols` in `python/tests/test_libraries_like_programs.py`.
