# Labelled arrays were loaded upside down, or half a world out of place

Reports: grids 3, grids 4.

**How it showed.** On a grid with `lat` and `lon`, arrays that said `latitude` were never compared, a staggered field was not flipped with its cells, and `coords=` relabelled reversed levels. A `longitude` from -180 was accepted on a grid from 0.5. There was no error.

**Cause.** `Axes` remembered coordinates only under the grid's own name, compared only arrays of equal length, and passed any renamed axis that ran the same way.

**Fix.** `Axes` remembers what was laid along each axis under any name, and the cells and faces of an axis count as one. Points under another name must lie less than a spacing from the grid's, as they are, flipped or rolled, and are otherwise refused. `coords=` is applied before `initial`. The same knowledge now orders a mask by tile, finds a transposed axis by its earlier name, and checks an output's labels and the grids of one launch.

**Cost.** An array whose renamed axis has unrelated coordinates, such as bare indices, is now refused as the guide says. `.values` or `align=False` goes by position.

**Test.** The first seven tests in `python/tests/test_labels.py`.
