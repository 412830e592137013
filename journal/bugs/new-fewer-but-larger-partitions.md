# Fewer but larger partitions passed for fitting

Found in the review of the fixes for [leader 4](leader-4-placement-ignores-memory.md) and [leader 5](leader-5-pause-fails-a-queued-job.md).

**How it showed.** A job that removed partitions and then declared a field too large for any worker was not refused.

**Cause.** A job was taken to fit if its total was no larger than one that had fitted.

**Fix.** Each partition must be no larger either. Otherwise the job is checked again.

**Cost.** The log's entry for a job that has fitted holds its whole footprint.

**Test.** `a_job_whose_partitions_have_become_fewer_but_too_large_is_refused`, in `controller/src/tests/memory.rs`.
