# A regridder turned levels upside down

**Found by** an independent tester (a model), on meshes and coupling.

**How it showed.** Source and target had the same depths in opposite orders.

**Cause.** Only their lengths were compared.

**Fix.** The source's levels are matched to the target's, and put in that order. A launch with the fields of two grids is refused if their levels conflict.

**Cost.** None.

**Test.** `test_so_are_those_of_a_regridder_a_launch_and_a_mesh` in `python/tests/test_places.py`.
