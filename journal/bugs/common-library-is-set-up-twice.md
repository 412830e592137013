# Two libraries that each set a common one up failed the job

**Found by** an independent tester (a model), on compiled kernels.

**How it showed.** Each called the common library's `grid_init`, which allocates, and the job failed with "already allocated". Commit 9819ecfa ran it.

**Cause.** Such libraries [are loaded together](common-library-is-split.md), as in one program, where that is an error.

**Fix.** If `stencil_init` or a set-up call finds an array allocated, the kernel runs in a copy that has none of the other libraries. Such libraries are no program together, so that is all that they can mean.

At first that held for any number of libraries. An independent tester (a model) found that a third, which allocated nothing, then silently lost what the others had set. So it holds only for two.

**Not chosen.** Doing so after any failure: one machine that lacks a file would then give another answer. So might one partition that finds a log open.

**Cost.** Each kernel's first task on a core tries the joint copy, so Fortran's message is printed, and what the calls print before it comes again.

**What remains.** A common library that stops when it is set up twice, or opens its log again, still fails the job, as in one program. So do three libraries of which two allocate the array.
What the failed attempt has done to files stays, as that tester also found: a log's header comes twice, and a summary that every partition writes is refused as a race. No fix for that has been built.

**Test.** `test_each_may_set_it_up` and the next three in `python/tests/test_libraries_with_a_common_one.py`.
