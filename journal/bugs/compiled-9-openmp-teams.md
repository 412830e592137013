# OpenMP was not held to one thread

Reports: compiled 9.

**How it showed.** A kernel with `num_threads(4)` or `omp_set_num_threads(4)` got four threads, and its sum differed from run to run.

**Cause.** Only the default number of threads was set.

**Fix.** `crates/kernels/src/native/openmp.rs` allows no active region while user code runs, and ignores its calls that would ask OpenMP or BLAS for more. Libraries that number their threads are [left out](new-openmp-team-was-counted-on.md).

**Cost.** None that is known.

**Still open.** Such a library gets the team that it asks for, as does a module of f2py. To hold it too was tried, and gave wrong answers. To run its threads in turn would hang those that wait for each other by spinning.

**Test.** `test_openmp_has_one_thread_whatever_a_kernel_asks_for` in `python/tests/test_native.py`.
