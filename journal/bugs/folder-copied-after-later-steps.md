# A resume in a folder that was copied after later steps repeated their updates

**Found by** an independent tester (a model), on the fixes for moved exports.

**How it showed.** Tasks updated a tally in each step, and the job went on after its export. The whole folder was copied. A resume in the copy exited with 0, and gave 102 for 60. In the first folder it was refused.

**Cause.** A copy was known only by a result in its exported version, which is just what a later update removes.

**Fix.** A result also counts if it has the bytes that are now in the first folder.

**What remains.** A copy is not known if the first folder's results have all changed again since it was made. The marks of changes after the export stay with the first folder's paths.

**Test.** `test_a_copy_that_is_beyond_its_export_is_refused` in `python/tests/test_copied_folders.py`.
