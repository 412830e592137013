# Two libraries that each set a common one up failed the job

**Found by** an independent tester (a model), on compiled kernels.

**How it showed.** Each called the common library's `grid_init`, which allocates, and the job failed with "already allocated". Commit 9819ecfa ran it.

**Cause.** Such libraries [are loaded together](common-library-is-split.md), as in one program, where that is an error.

**Fix.** Loading them together is [held back](fixes-held-back.md#sharing-a-common-library-and-a-call-in-every-partition), so each has its own copy, as at 82057b98. [A trial](../common-libraries.md) mended most forms too.

A first fix waited for Fortran's "already allocated", and only between two libraries. An independent tester (a model) found that three still failed, as did a common library that stops or opens its log again. The failed attempt also left a log's header twice.

**Test.** `test_each_may_set_it_up` and those after it, in `python/tests/test_libraries_with_a_common_one.py`.
