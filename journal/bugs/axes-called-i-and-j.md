# Axes called `i` and `j` transposed curvilinear weights

**Found by** an independent tester (a model), on labelled data.

**How it showed.** On a square grid the result was transposed.

**Cause.** The weights' axes were given those names too.

**Fix.** They have names that no axis matches, and the places decide between the two orders.

**Cost.** None.

**Test.** `test_the_names_of_a_grids_axes_do_not_transpose_weights` in `python/tests/test_places.py`.
