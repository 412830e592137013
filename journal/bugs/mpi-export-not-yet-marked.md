# An export was lost if its job ended before its driver had seen it

**Found by:** an independent tester (a model), on backups and recoveries.

**How it showed:** A job failed within 30 s of an export, and was retried. It deleted its store as it finished, and the export was refused.

**Cause:** Only the driver marks exports in the store, every 30 s, and a retry forgets the events from which it does.

**Fix:** The driver also looks when its job fails or is cancelled. A resumed job keeps all of an earlier job's periods that came after that
one's last mark. A retry keeps the events of exports, for a job that failed with no driver.

**Cost:** The store may keep a few more old versions for each resume.

**Test:** `test_an_export_just_before_a_failure_outlasts_the_retry` and `test_an_export_that_no_driver_saw_outlasts_a_retry`, in `python/tests/test_mpi_resumes.py`, and
`an_export_that_no_driver_saw_outlasts_a_later_resume`, in `crates/mpi-image/tests/images/backups.rs`.
