# A regridded forcing did not match its levels

**Found by** an independent tester (a model), on labelled data.

**How it showed.** Depths in another order came out reversed, and other depths were accepted.

**Cause.** Levels with no `dims` got made-up names, which had no coordinates.

**Fix.** They are named as a `read` names them, and the grid and the forcing share what they know of them.

**Cost.** None.

**Test.** `test_the_levels_of_a_regridded_forcing_are_matched` in `python/tests/test_places.py`.
