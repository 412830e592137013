# The Slurm script ran a finished job again, and erased its output

Reports: saved 6.

**How it showed.** A script was killed in its analysis, after its job had finished. It was run again, began a new job at step 0, and with
`overwrite=True` left 4 of 20 records.

**Cause.** The script ran every killed driver again, and a name is free once its job has ended. A recovery did the same.

**Fix.** Neither runs the driver of a job that has ended. Since a job can end between that check and the driver's `Open`, the driver is also
given `STENCIL_RERUN=1`, with which the state machine refuses to make a new job under the name of one that has ended. A script with a later
job under way is still run again from its first, as nothing else can continue that job.

**Cost.** One more field in `JobSpec`.

**Test.** `a_driver_that_is_run_again_does_not_begin_anew_a_job_that_has_ended`; under a real Slurm,
`test_a_killed_driver_is_run_again_only_while_its_job_is_live` and `test_a_job_that_is_requeued_after_it_has_finished_is_not_run_again`.
