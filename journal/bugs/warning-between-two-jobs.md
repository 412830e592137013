# A warning near a first job's end lost the run

Found by an independent tester (a model), on Slurm.

**How it showed.** No answer, export or store was left.

**Cause.** A job that opened during the export was not exported, and the driver was killed.

**Fix.** If a job has finished and nothing was exported, the driver has the time that is left.

**Test.** `test_a_job_that_finishes_during_its_export_leaves_the_next_one_the_time`, in `deploy/slurm/test.sh`.
