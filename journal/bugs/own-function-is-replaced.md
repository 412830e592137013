# The C library replaced a library's own function

**Found by** an independent tester (a model), on the fixes for set-up calls and statics.

**How it showed.** A library that was linked by hand defined `gamma`, and got the maths library's: 1409.2 for 1.4.

**Cause.** A worker's own libraries come first in the search, and only `stencil.build` links with `-Bsymbolic`.

**Fix.** Each copy of the file with the kernels marks its functions as protected, but for allocators. Other shipped libraries are left alone, since a program may mean to replace their functions.

**Test.** `test_a_library_keeps_its_own_functions` in `python/tests/test_sound_libraries.py`.
