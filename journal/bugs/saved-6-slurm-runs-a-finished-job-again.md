# The Slurm script ran a finished job again, and erased its output

Reports: saved 6.

**How it showed.** A script was killed in its analysis, after its job had finished. It was run again, began a new job at step 0, and with
`overwrite=True` left 4 of 20 records.

**Cause.** The script ran every killed driver again, and a name is free once its job has ended. A recovery did the same.

**Fix.** Neither runs the driver of a job that has ended. Since a job can end between that check and the driver's `Open`, the driver is also
given `STENCIL_RERUN=1`, with which the state machine refuses to make a new job under the name of one that has ended. A script with a later
job under way could go on only through its first, so its stores are kept, and a recovery repeats finished jobs only with `STENCIL_RERUN=0`.
A batch job that is cut short after its job has finished leaves the file `stencil-JOBID.finished`, which stops it if it is requeued.

**Cost.** One more field in `JobSpec`. A driver that is killed in a script's later job now waits for its user.

**Test.** `a_driver_that_is_run_again_does_not_begin_anew_a_job_that_has_ended`; under a real Slurm,
`test_a_killed_driver_is_run_again_only_while_its_job_is_live`, `test_a_finished_job_is_run_again_for_a_later_ones_sake_only_if_the_user_asks`,
`test_a_job_that_has_finished_and_cleaned_up_is_not_run_again_by_a_requeue` and `test_a_job_that_is_requeued_after_it_has_finished_is_not_run_again`.
