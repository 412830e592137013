# One library's `-fconvert` swapped the bytes that another read

**Found by** an independent tester (a model), on compiled kernels.

**How it showed.** Two Fortran libraries linked to a common one. Only the first was built with `-fconvert=big-endian`, but the second read 2.5 as 5.4e-321.

**Cause.** Such libraries [are loaded together](common-library-is-split.md), with one copy of Fortran's run-time library. [The flags](fconvert-is-ignored.md) set that copy's options once, for all.

**Fix.** The function that sets them has a name. Before each library's `stencil_init` or set-up call, a worker puts the defaults back and calls that library's. It does the same for the kernels' own library afterwards, so tasks pay nothing.

In the same way, one's set-up call that chose a rounding mode, or flushed small numbers to zero, changed the other's results. Each now has its own modes.

**Test.** `test_each_reads_files_in_its_own_byte_order` and the next, in `python/tests/test_libraries_with_a_common_one.py`.

**Since then,** the change that caused this has been [held back](fixes-held-back.md#sharing-a-common-library-and-a-call-in-every-partition), which ends the bug.
