# A resume refused longitudes that were only mended

Reports: new, from the review of [the check of axes](grids-14-resume-ignores-axes.md).

**How it showed.** A script that relabelled the same places from -180 to 180, or shifted its labels a little across 90 degrees, or filled in placeholders, was told that its axis had been reversed or rolled.

**Cause.** The direction came from the first and last values, whatever lay between, and the seam from the least value, rounded to half a turn.

**Fix.** Longitudes are unwrapped, and the seam is the first of them. Two seams contradict each other if they are more than half a cell and two degrees apart. At first it was a quarter of a turn, so a roll by 80 degrees passed, and the data got wrong labels. NaN is left out, and equal ends show no direction.

**Cost.** A roll by up to two degrees can pass for a mend. A mend that moves the labels further needs a new name for the axis.

**Test.** `test_longitudes_may_be_wrapped_or_mended_in_place` and `test_coordinates_may_be_mended_but_not_reversed_or_rolled` in `python/tests/test_edited_resumes.py`.
