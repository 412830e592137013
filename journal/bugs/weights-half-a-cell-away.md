# Weights for a source half a cell away were accepted

**Found by** an independent tester (a model), on labelled data.

**How it showed.** A forcing lay 5 degrees out of place.

**Cause.** Both sides of the weights might be staggered from what they were matched to.

**Fix.** A forcing's files, and a grid that stands for its cells in a regridder, must typically lie within a tenth of a cell.

**Cost.** A regridder for staggered points needs a field in place of the grid, as documented.

**Test.** `test_weights_for_points_between_the_cells_are_refused` in `python/tests/test_places.py`.
