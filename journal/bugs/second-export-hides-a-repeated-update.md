# A second export hid a repeated update

**Found by** an independent tester (a model), on exports and upgrades.

**How it showed.** Tasks updated a file from step 5 on. The job was exported at step 3, went on to step 8, and was resumed. That job ran on, and the resume of its own export exited with 0, and gave 38 for 35.

**Cause.** The driver knew of the repeat at once, but acted on that only when it used a file itself, or at the job's end. The next export named the damaged file as the right one.

**Fix.** The driver fails the job at its next launch or wait. An export may still be cut before it hears of the repeat. So a resume also compares its ancestors' [marks](update-that-no-driver-heard-of.md), and fails if one of them updated a file from a later version before its export.

**What remains.** That second check covers only the updates of files that the first export did not name.

**Test.** `test_a_repeated_update_ends_the_job_at_once` and `test_a_second_export_does_not_hide_it` in `python/tests/test_changes_after_exports.py`.
