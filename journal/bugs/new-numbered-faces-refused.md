# Faces that were numbered like their cells were refused

Reports: found in the review of grids 3 and grids 4.

**How it showed.** On a grid with `x` from 0 to 11, a staggered array with `xq` from 0 to 12 did not match. Nor did staggered points on an axis that repeats its first columns.

**Cause.** Each face had to be less than one spacing from its cell, and a repeated coordinate had no spacing.

**Fix.** Faces may be a whole spacing away, and spacings are those between distinct coordinates.

**Test.** `test_faces_with_unusual_coordinates_suit_their_cells` in `python/tests/test_labels.py`.
