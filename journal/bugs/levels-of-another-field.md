# A field was labelled with another field's levels

Found by an independent tester (a model), on labelled data.

**How it showed.** In three ways: an auxiliary `depth(k)` that differed, levels of another name along `z`, and levels of another length, which became indices.

**Cause.** Fields may lie on other levels than the grid's first array, but only that array's were kept.

**Fix.** The grid notes each field's own, and outputs and `to_xarray` prefer those. Refusing would have broken models whose T and w points share an axis's name. A field that only kernels have filled still gets the grid's.

**Test.** `test_a_field_is_labelled_with_its_own_levels`, in `python/tests/test_other_coordinates.py`.
