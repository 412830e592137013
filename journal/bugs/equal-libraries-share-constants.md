# Two libraries with equal bytes shared their constants

**Found by** an independent tester (a model), on compiled kernels.

**How it showed.** After `cp air.so sea.so` and a set-up call to each, both had the second call's density.

**Cause.** The driver kept set-up calls by a library's contents.

**Fix.** It keeps them by the contents and the real path of the file, or of the sources. Workers already give kernels with other set-up calls other copies. No path is shipped.

**Cost.** None.

**Test.** `test_equal_files_have_their_own_constants` in `python/tests/test_libraries_like_programs.py`.
