# A script's second job was never exported

**Found by** an independent tester (a model), on Slurm and unattended runs.

**How it showed.** After a short spin-up, the main job met the time limit. There was no export, periodic or final.

**Cause.** The batch script named only its first job.

**Fix.** It exports every unfinished job, and resumes each. The script can reach a later job only by repeating the finished ones, so that takes `STENCIL_RERUN=0`, as a recovery does.

**What it first made worse.** An independent tester (a model) found that a name with a space was split, so nothing was exported and the stores were deleted; and that `--job-number 2` was refused its export. Names are now read by line, and a job that cannot be found counts as holding work.

**Test.** `test_any_name_is_exported_and_goes_to_the_job_that_its_number_picks` and `test_a_scripts_second_job_is_exported` in `deploy/slurm/test.sh`.
