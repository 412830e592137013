# A resume refused longitudes that were only mended

Reports: new, from the review of [the check of axes](grids-14-resume-ignores-axes.md).

**How it showed.** A script that relabelled the same places from -180 to 180, or shifted its labels a little across 90 degrees, or filled in placeholders, was told that its axis had been reversed or rolled.

**Cause.** The direction came from the first and last values, whatever lay between, and the seam from the least value, rounded to half a turn.

**Fix.** Longitudes are unwrapped, and the seam is the first of them. Two seams contradict each other if they are more than a quarter of a turn apart. NaN is left out, and equal ends show no direction.

**Cost.** A roll by a quarter of a turn or less passes for a mend.

**Test.** `test_longitudes_may_be_wrapped_or_mended_in_place` in `python/tests/test_edited_resumes.py`.
