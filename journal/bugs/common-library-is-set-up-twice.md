# Two libraries that each set a common one up failed the job

**Found by** an independent tester (a model), on compiled kernels.

**How it showed.** Each called the common library's `grid_init`, which allocates, and the job failed with "already allocated". Commit 9819ecfa ran it.

**Cause.** Such libraries [are loaded together](common-library-is-split.md), as in one program, where that is an error.

**Fix.** [A muted trial](../common-libraries.md) finds such libraries before any of them runs for the job, and each then has its own copy.

A first fix waited for Fortran's "already allocated", and only between two libraries. An independent tester (a model) found that three still failed, as did a common library that stops or opens its log again. The failed attempt also left a log's header twice.

**What remains.** A common library that throws a C++ exception when it is set up again still ends its worker.

**Test.** `test_each_may_set_it_up` and those after it, in `python/tests/test_libraries_with_a_common_one.py`.
