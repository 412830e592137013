# Arrays on opposite faces lie a cell apart

Found by an independent tester (a model), with generated labels. **It is open, and no fix was built.**

**How it showed.** A grid was given an array on eastern faces, and one with other names on western faces. One index then meant places a whole cell apart. Northern and southern faces do the same, and a field can then be labelled with the other's.
That happened in 8 of 480 generated cases that mix all four kinds of face, and in none of 470 with only eastern and northern ones.

**Cause.** Each array is compared with one known coordinate, from which it may be staggered, and not with all of them. [Two such cases are fixed](rolled-array-after-a-staggered-one.md).

**Test.** `test_so_do_eastern_faces_and_then_western_ones`, in `python/tests/test_other_coordinates.py`, is expected to fail.
