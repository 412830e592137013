# Slurm's warning near a job's end destroyed the whole run

**Found by** an independent tester (a model), on Slurm and unattended runs.

**How it showed.** The job finished after the warning. There was no result, export or store, although the script needed 2 of the 300 s that were left.

**Cause.** A finished job has nothing to export, and the batch script killed its driver at once.

**Fix.** After a warning the driver is stopped only if a job is left to carry on. Otherwise the script waits for it, and exits with its code.

**What remains.** A driver that outlasts the time limit itself is killed by Slurm, and its finished job has no checkpoint.

**Test.** `test_a_warning_leaves_a_finished_jobs_driver_the_time_to_save_its_result` in `deploy/slurm/test.sh`.
