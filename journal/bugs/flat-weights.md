# Weights that gave only a count of cells were refused

**Found by** an independent tester (a model), on labelled data.

**How it showed.** A mesh of 12 by 1, or a grid of 12 for 2 by 6, had the wrong shape.

**Cause.** Shapes were compared as they stood.

**Fix.** Lengths of 1 do not count, and a count fits any shape with as many cells. The places are still matched.

**Cost.** None.

**Test.** `test_weights_may_give_only_a_count_of_cells` in `python/tests/test_places.py`.
