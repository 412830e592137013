# The metrics showed a cancelled job in place of a retried one

**Found by** a model. It was among the known issues.

**How it showed.** A job failed, a later one of its name was cancelled, and the first was retried. `/metrics` reported only the cancelled one, so no alert could fire for the job that ran.

**Cause.** A name was taken to stand for the job with the highest id. A retried job keeps its old id. The dashboard's list of jobs and the progress bar of `stencil wait` had the same mistake.

**Fix.** All three ask `Status::named_jobs`, which prefers the job that is live.

**Test.** `a_retried_job_is_reported_in_place_of_a_later_one_that_has_ended`, in `dashboard/src/metrics.rs`.
