# A field was labelled with another field's staggered points

Found by an independent tester (a model), on labelled data.

**How it showed.** NEMO's files for U and T both say `nav_lon`. If U was read first, T's output had U's longitudes.

**Cause.** Only the first coordinate of each name was kept.

**Fix.** As for [levels](levels-of-another-field.md), a field keeps its own. A plane is read whole only if its samples are new. An output that holds both keeps the grid's.

**Test.** `test_a_field_is_labelled_with_its_own_points_of_a_shared_name`, in `python/tests/test_other_coordinates.py`.
