# A process pool made the end of a job hang

Reports: driver 25.

**How it showed.** With no `--cluster`, a script whose pool outlived its job never left the `with` block.

**Cause.** The keeper of the job's cluster waited for its input to close, and forked children held that open.

**Fix.** The process that started the keeper also sends it SIGTERM.

**Test.** `test_a_pool_that_outlives_a_job_does_not_hold_up_its_cluster`.
