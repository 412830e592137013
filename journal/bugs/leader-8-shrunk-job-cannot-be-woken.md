# A job that had shrunk could not be woken or retried

Reports: leader 8.

**How it showed.** A job with `workers=5` ran on four, was suspended, and then waited for five for ever.

**Cause.** The queue treated it as a new job.

**Fix.** A job that has run asks for no more workers and spares than the cluster has, if those can hold its fields and its checkpoint. It grows back as others join.

**Cost.** The state notes the size of the saved checkpoint, so the log's format changed. After a power cut, a job may start on the first machines to return.

**Test.** `a_job_that_has_run_starts_again_on_the_workers_that_can_hold_it_and_grows_back`.
