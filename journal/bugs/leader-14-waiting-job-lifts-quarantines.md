# A job that waited for workers lifted every quarantine

Reports: leader 14.

**How it showed.** Another job's broken link cost five rollbacks in 100 s.

**Cause.** Any machine was readmitted for a job that lacked workers, even if it would not be enough.

**Fix.** A quarantine ends for a running job only if that might fit once all the quarantined machines are back.

**Cost.** None.

**Test.** `a_quarantine_ends_for_a_waiting_job_only_if_that_could_then_go_on`.
