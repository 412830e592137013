# `-fconvert` had no effect in `stencil.build`

**Found by** an independent tester (a model), on compiled kernels.

**How it showed.** A depth of 4000 in a big-endian file was read as a denormal.

**Cause.** gfortran gives such flags to its run-time library from the main program, and a library has none.

**Fix.** The build adds a constructor that makes those calls, for `-fconvert`, `-frecord-marker`, `-fmax-subrecord-length` and `-fno-sign-zero`. `-ffpe-trap`, which changes no result, still sets no trap.

**Cost.** Those flags need a C compiler too. Files that such kernels wrote before are in the machine's own format.

**Test.** `test_flags_for_fortrans_files_take_effect` in `python/tests/test_libraries_like_programs.py`.
