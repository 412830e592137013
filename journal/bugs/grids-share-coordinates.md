# A second grid of the same shape took the first one's coordinates

**Found by** an independent tester (a model), on labelled data.

**How it showed.** The air's array was turned over to suit the ocean, so weights by position gave an upside-down field.

**Cause.** Such grids shared one object for their axes.

**Fix.** Each has its own. Grids that have shared a launch stay partners, so an array that would make them conflict later is refused. Sharing only the names would still have transposed a square grid's first array.

**Cost.** A second grid needs its own `dims` before a field of it names its axes.

**Test.** `test_each_grid_has_its_own_coordinates` in `python/tests/test_places.py`.
