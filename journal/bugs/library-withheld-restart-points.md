# A library's first use of a kernel withheld every restart point

**Found by** the project's own tests, after the fixes for restart points.

**How it showed.** A Fortran model was told that its loop changes `kernels.surface`, and its export could not be resumed on other tiles.

**Cause.** Attributes that a script puts on a part of its job had come to be compared. A library keeps its kernels in the same way.

**Fix.** Stencil's own objects do not count where `__getattr__` may have kept them.

**Test.** `test_it_survives_moves_a_killed_worker_and_an_export_to_other_tiles` in `python/tests/test_field_layouts.py`.
