# An interrupted first export blocked the same line

**Found by** an independent tester (a model), on Slurm and unattended runs.

**How it showed.** The next allocation said that the folder `holds no whole export`, and exited with 2.

**Cause.** Any folder that was not empty counted as an export.

**Fix.** An export that was never completed does not count. One that has lost its description still does, so that damage is reported and nothing starts from step 0.

**Test.** `test_an_export_that_was_never_completed_is_passed_over` in `deploy/slurm/test.sh`.
