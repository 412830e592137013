# An array on the grid's own points was refused after a staggered one

Found by an independent tester (a model), on labelled data.

**How it showed.** A grid's `lon` began at 0. After an array whose `longitude` began at 15, one that began at -180 was refused.

**Cause.** An array was compared only with the earlier one of its axis's name, which lay half a cell away.

**Fix.** The grid's own points are tried first.

**Test.** `test_the_grids_own_points_may_have_another_seam_after_staggered_ones`, in `python/tests/test_other_coordinates.py`.

The same tester found that an array with a plane of longitudes was silently put a whole cell off in that case. It was rolled to the nearest point of its staggered namesake, where two were equally near. A point on which any known longitudes begin now decides that.
`test_a_plane_with_another_seam_lands_on_the_grids_own_points` shows it.

A tester of that fix (a model) found a plane of faces taken for western ones, and then a line of the same faces for eastern ones, a whole cell away. A line that is exactly a known plane's, but for one cell, is now moved onto it (`test_a_line_and_a_plane_of_the_same_faces_land_together`).
