# A resume missed a moved seam, reversed latitudes and reordered tracers

**Found by** an independent tester (a model), on labelled data.

**How it showed.** With axes called `xh`, with `nav_lat(y, x)` or with names, all of the state lay under other labels.

**Cause.** An axis's label had its own rule for longitudes, and ignored text and auxiliary coordinates.

**Fix.** The label has a clause for each coordinate along the axis: its direction and seam, its names, and digests that show the same items in another order. The first clause is as before, so earlier exports compare as they did. Labels that a field gets only after the load, as from a file that the loop reads, are compared then.

**Cost.** Earlier exports lack the new clauses.

**Test.** `test_a_resume_is_refused_if_an_index_means_another_place` in `python/tests/test_places.py`.
