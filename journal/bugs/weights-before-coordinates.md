# Weights that came before a grid's coordinates went by position

**Found by** an independent tester (a model), on labelled data.

**How it showed.** The regridded field was upside down.

**Cause.** Weights were matched to a copy of the grid's axes, so the grid never learnt their order.

**Fix.** They leave [an assumption](../assumed-coordinates.md) in the grid.

**Cost.** The driver keeps the weights' latitudes and longitudes.

**Test.** `test_weights_bind_a_grid_that_has_no_coordinates_yet` in `python/tests/test_places.py`.
