# A rerun with a wrong argument failed the job

Reports: driver 32.

**How it showed.** A rerun with too few steps, or with a declared array of another shape, failed the job.

**Cause.** The refusal was raised inside the job's `with` block, like any error of the script.

**Fix.** A driver that is run again leaves its job before it raises any error in restoring the state.

**Cost.** The job keeps its workers until its grace has passed, as after any refusal.

**Test.** `test_a_rerun_with_a_wrong_argument_leaves_the_job_unharmed` in `python/tests/test_restart.py`.
