# A resume on the same tiles undid an edited mask

Reports: grids 7.

**How it showed.** With a mask that closed one whole tile and opened another, land counted as sea and sea was missing, with exit code 0. A script with no declared state could also leave an output's staged record with tiles that no longer wrote it.

**Cause.** The import gave the job the export's partitions, since it could not tell the loop's edits from another set-up.

**Fix.** Each restart point lists the partitions that the loop has added or removed, and the export keeps that list. A resume makes those edits to the script's own set-up. An output whose staged record needs other writers is refused, and asks for a new folder.

Earlier exports have no such list, and in them a removed tile looks exactly like a masked one. No fix is possible: a job whose mask closed a tile, and one whose loop removed it, export the same partitions, and a script whose mask has that tile must get it from the first and not from the second. Nor does it help to look for `job.edit` in the script, which may have dropped the steps that are done. To refuse would refuse an unchanged script that edits its grid, so they load as before, with a notice. That is a known issue.

**Cost.** The log and wire formats change, and an export's description gains `edited`. Each restart point compares two sets of partitions.

**Test.** `test_an_edited_mask_holds_on_any_tiles`, `test_the_loops_edits_outlast_an_edited_mask_and_bind_the_tiles` and `test_a_staged_record_is_not_lost_with_its_writers_tile` in `python/tests/test_edited_resumes.py`.
