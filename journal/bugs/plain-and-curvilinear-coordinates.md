# Coordinates with one axis always matched those with two

**Found by** an independent tester (a model), on labelled data.

**How it showed.** A regular file landed 180 degrees off on a grid with `nav_lon`, and other regions' weights were accepted.

**Cause.** An axis's own coordinate was always taken for a nominal one.

**Fix.** It is nominal only if its array also has one with two axes, or if it has been matched to another plain one. A moved seam is undone. The median distance would have passed a tripolar grid for a regular one, so the share of stray points counts too.

**Cost.** None.

**Test.** `test_coordinates_with_one_axis_are_compared_with_those_with_two` in `python/tests/test_places.py`.
