# `--debug` was ignored on a running job

Reports: compiled 15.

**How it showed.** A driver took up its job with `--debug`, the model blew up, and no task was saved.

**Cause.** Only the first driver's folder was kept, and workers learn of it as they join.

**Fix.** A later driver's folder is adopted, and the job rolls back so that its workers join again.

**Cost.** That one rollback.

**Test.** `test_a_driver_that_takes_up_a_running_job_can_have_it_debugged`.
