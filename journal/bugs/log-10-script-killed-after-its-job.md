# A submitted script that was killed after its job never wrote its results

Reports: killed script.

**How it showed.** A script fetched its results, left its `with` block, and was killed. Nothing was written, the job's data was gone, and `stencil wait` exited with 4.

**Cause.** Only a live job's driver was run again. A finished job dropped its record, which never had the last fetch.

**Fix.** A submitted Python script stores all its answers before it finishes the job. The [held](log-10-forgotten-job-loses-its-script.md) job keeps its record, its restart point and its files until the script has exited.
If the script is missing, the leader starts it again, on another machine if need be. It opens the finished job, which has no workers, and catches up as any driver does.

To finish the job only as the script exits would be simpler, but would keep the workers from the script's next job, and idle during its plots.

**Cost.** The last fetch is written to three machines first, and a fetch of over a page adds at least 0.25 s to the job's end. The record stays on disk while the script runs. The log and the wire have one more field.
The whole script runs twice, as after any other kill. One that clears away files as it starts [is stopped](new-rerun-clears-a-finished-output.md), and a later job that had finished is computed again.
A finished job cannot be cancelled, so the fourth kill under one leader fails the script. If the stores take nothing for 30 s, the job finishes all the same, and a kill after that is as before.

**Test.** `test_a_submitted_script_that_is_killed_after_its_job_is_run_again`, `test_a_submitted_script_that_keeps_being_killed_after_its_job_fails` and `a_script_whose_machine_is_lost_after_its_job_is_run_again_from_the_record`.
