# A library differed from build to build, so its job refused the next driver

Reports: driver 29.

**How it showed.** A submitted job failed when its driver moved, if a header had an `assert`. With `-flto`, even a rerun in place was refused. A Fortran `#include` with a `print` did the same.

**Cause.** Only the debugging data was cleared of paths, and only when compiling. The messages of assertions and of Fortran's run-time library named the header's folder, and link-time optimisation named the temporary one.

**Fix.** Folders of headers are given to the compiler as links in the temporary folder, with `-ffile-prefix-map`, which the linker gets too, and a fixed `-frandom-seed`. Objects for `-flto` hold their folder's name regardless, so they are not cached.

**Cost.** Builds with `-flto` compile every file. `__FILE__` in a header no longer gives its folder. Such a library's bytes differ once more from those that an earlier release built.

**Test.** `test_nor_on_the_paths_in_assertions_or_on_chance` in `python/tests/test_native_crashes.py`.
