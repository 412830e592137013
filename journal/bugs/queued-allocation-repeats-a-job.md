# A queued allocation repeated a finished job

Found by an independent tester (a model), on Slurm.

**How it showed.** A script failed after its job, and the result was 40 for 20.

**Cause.** Queued jobs were told only after exit code 0.

**Fix.** They are told if a job has finished and none was exported. A line from another login still looks like another run.

**Test.** `test_a_queued_allocation_does_not_repeat_a_job_whose_script_failed_after_it`, in `deploy/slurm/test.sh`.
