# A replaced driver could fail its successor's job

Reports: none; found beside log 2.

**How it showed.** By reading, and then in tests. An error that a driver reported while its successor's `Open` was on its way into the log
failed the job. So did the exit of a submitted driver that had been replaced by hand, if the leader had changed since. A new leader could
also start the submitted driver again, which took the job back.

**Cause.** `JobOp::Fail` did not say whose failure it was, and only the leader counted takeovers.

**Fix.** `JobOp::DriverFailed` carries the driver's key, and does nothing once the job has another. Whether a job is driven by hand is read
from the replicated state, and a new leader gives such a driver time to reconnect.

**Cost.** One more op in the log.

**Test.** `an_error_of_a_driver_that_is_being_replaced_does_not_fail_the_job`;
`a_submitted_driver_that_was_replaced_neither_fails_the_job_nor_takes_it_back`.
