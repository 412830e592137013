# A resumed job that ended before its script opened it was begun anew

Reports: none; found in review.

**How it showed.** A job was cancelled between `stencil run --resume-from` and the script's `Job()`. The script ran a new job from step 0, with its edited parameters, and exited with 0.

**Cause.** The command makes the job, and the script then opens it by name. Nothing said that it must exist.

**Fix.** The command names the job in `STENCIL_RESUMED`, and that job is opened like a rerun, which is refused if it has ended. The script's other jobs are not affected. `stencil bench` does the same.

**Test.** `test_a_resumed_job_that_ends_before_its_script_opens_it_is_not_begun_anew`. `test_the_later_jobs_of_a_resumed_script_may_have_run_before` guards the other jobs.
