# xESMF's weights for a masked target were refused

**Found by** an independent tester (a model), on labelled data.

**How it showed.** The file was said to need finite weights.

**Cause.** xESMF marks a masked cell with one weight of NaN, from the first source cell.

**Fix.** Such a cell has no weight. Any other NaN is still refused.

**Cost.** Those files are read twice.

**Test.** `test_a_weight_of_nan_marks_a_masked_cell` in `python/tests/test_places.py`.
