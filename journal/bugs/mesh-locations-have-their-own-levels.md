# A mesh's nodes and faces each had their own `depth`

**Found by** an independent tester (a model), on meshes and coupling.

**How it showed.** A kernel paired the surface of one field with the bottom of another.

**Cause.** Each location learnt its levels by itself.

**Fix.** They share them.

**Cost.** None.

**Test.** `test_so_are_those_of_a_regridder_a_launch_and_a_mesh` in `python/tests/test_places.py`.
