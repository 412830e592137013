# An output gave a computed field another field's coordinates

Found by an independent tester (a model), on [the fix for fields' own levels](levels-of-another-field.md).

**How it showed.** A computed `ssh` shared an output with a `u` that was read at U points, and was written half a cell east. A field that was declared on 5, 15 and 25 m got the levels of a `w`.

**Cause.** Only fields that had come with labels had a say in an output's coordinates.

**Fix.** Along those of its axes for which a field has no coordinates of its own, it speaks for the grid's.

**Test.** `test_a_computed_field_keeps_the_grids_beside_one_with_its_own`, in `python/tests/test_other_coordinates.py`.
