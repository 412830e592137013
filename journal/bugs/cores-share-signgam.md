# A worker's cores shared `signgam`

**Found by** an independent tester (a model), on compiled kernels.

**How it showed.** `l = lgamma(x); signgam * exp(l)` had the wrong sign in up to 443,000 of 6,000,000 cells, with no error.

**Cause.** The C library has one such variable for a process.

**Fix.** An instance that imports it is linked to its own copy of a small C file, which has that variable, and `lgamma` and its five relatives. Storage for each thread, as `strtok` has, cannot serve a variable, whose address is fixed when the library is loaded.

**Test.** `test_each_copy_has_its_own_signgam` in `python/tests/test_libraries_like_programs.py`.
