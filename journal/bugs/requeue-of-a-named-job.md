# Slurm's requeue refused a job that was given a name

Found by an independent tester (a model), on Slurm, drains and submitted scripts.

**How it showed.** `stencil run --name other` under `--job-name sea` stopped at a requeue, which asked for the name that it had.

**Cause.** The batch script told a wrong `--job-name` by the lack of a job of that name.

**Fix.** The cluster's folder records the batch job's name. If that matches, the recovery goes on with the job that it finds.

**Test.** `test_a_requeued_job_goes_on_under_the_name_that_its_command_gave_it`, in `deploy/slurm/test.sh`.
