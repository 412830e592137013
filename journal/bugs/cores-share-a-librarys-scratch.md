# A worker's cores shared the statics of a user's library

**Found by** an independent tester (a model), on compiled kernels.

**How it showed.** A routine with a static work array ran in one step. Up to 360,000 of 600,000 cells were wrong, with no error.

**Cause.** Three kinds of library were loaded once for all cores: those that were too large to ship, those whose names began like a vendor's, such as `libmpiom.so`, and those that a kernel loaded with `dlopen`.

**Fix.** Each machine copies its own file of a large library for each core. Vendors' names must match whole words. Once native code has called `dlopen`, its process runs one native task at a time. Such a plugin still has only one copy, so every copy of the kernels repeats its set-up calls in it.

**Cost.** Each core holds its own copy of a large library's file. A job that calls `dlopen` uses one core of each worker, and should have a worker for each core.

**Test.** `test_each_copy_has_its_own_model` and the next in `python/tests/test_libraries_like_programs.py`.
