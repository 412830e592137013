# Libraries that linked to their own copies of a file shared Fortran's units

**Found by** an independent tester (a model), on compiled kernels.

**How it showed.** Two members linked to `libmodel_a.so` and `libmodel_b.so`, which had equal bytes. Each opened its log as unit 16, and one log got the lines of both.

**Cause.** The driver took equal bytes for [a common library](common-library-is-split.md), and had the members loaded together. Workers go by names, and kept the two files apart, but not the run-time library.

**Fix.** A file is common only if its name is the same too, as it is for the dynamic linker.

**Test.** `test_a_copy_of_it_is_another` in `python/tests/test_libraries_with_a_common_one.py`.

**Since then,** the change that caused this has been [held back](fixes-held-back.md#sharing-a-common-library-and-a-call-in-every-partition), which ends the bug.
