# OpenMP was not held to one thread

Reports: compiled 9.

**How it showed.** A kernel with `num_threads(4)` or `omp_set_num_threads(4)` got four threads, and its sum differed from run to run.

**Cause.** Only the default number of threads was set.

**Fix.** `crates/kernels/src/native/openmp.rs` allows no active region while user code runs, and ignores its calls that would ask OpenMP or BLAS for more. A region that asks for several threads, and for its thread's number but never for the size of its team or for a share of a loop, would now do only part of its work. It fails the job, with the remedy.

**Cost.** Such a kernel used to run. One that asks for the team's size and then counts on four threads anyway is not noticed, nor is one that Clang has compiled. OpenMP promises neither of them its threads. Modules of f2py still get only the default of one.

**Test.** `test_openmp_has_one_thread_whatever_a_kernel_asks_for` in `python/tests/test_native.py`.
