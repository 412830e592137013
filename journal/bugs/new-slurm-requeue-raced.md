# A Slurm test released its job too soon after a requeue

**How it showed.** `test_a_job_that_has_finished_and_cleaned_up_is_not_run_again_by_a_requeue` failed once in CI, with "job 28 left a folder".

**Cause.** The test lifted Slurm's hold on the requeued job in the second in which its first run had ended. Slurm's logs say "Job credential revoked" and "already killed, do not launch batch job".
So the batch script never ran again to remove its mark. Users who keep the hold of two minutes do not meet this.

**Fix.** The tests' `requeue` lets that second pass before it lifts the hold. The job is stopped by then, and no check has changed.

**Cost.** Two seconds for each requeue.

**Test.** The same one, in `deploy/slurm/test.sh`.
