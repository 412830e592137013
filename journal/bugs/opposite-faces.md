# Arrays on opposite faces lay a cell apart

Found by an independent tester (a model), with generated labels.

**How it showed.** A grid was given an array on eastern faces, and one with other names on western faces. One index then meant places a whole cell apart. Northern and southern faces did the same, and a field could then be labelled with the other's.
That happened in 8 of 480 generated cases that mix all four kinds of face, and in none of 470 with only eastern and northern ones.

**Cause.** Each array was compared with one known coordinate, from which it may be staggered, and not with all of them.

**Fix.** Once it is in order, it is compared with every known one. It is refused if a shift by one cell would put it on their points. Arrays with one name were refused for that already.
The test for that also found a regional plane of western faces that was rolled onto the eastern ones, so that its first column became its last. Longitudes are now rolled only if their ends meet.

It is not enough to ask whether some shift fits. On a grid that is turned by 45 degrees, one can fit for sound U and V points. So the arrays must also lie further apart than half a cell on each axis can explain.

**Cost.** A script that wants both faces of each cell, under different names, must give one by position. Rolling the array would have changed that script's answer silently.

**What remains.** On a grid whose axes are turned far from east and north, opposite faces lie too near to be told.

**Test.** `test_opposite_faces_are_refused_unless_they_go_by_position` and `test_one_side_on_each_axis_is_not`, in `python/tests/test_other_coordinates.py`.
