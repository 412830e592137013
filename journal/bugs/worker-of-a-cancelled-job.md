# The next job was given a worker that was about to end itself

**Found by** [an audit](../audits.md) (a model), once.

**How it shows.** A job is cancelled, and 3 s later the job that has been given its workers rolls back to its start.

**Cause.** A worker ends itself if a task outlasts its job by 3 s, but the leader hands it on at once. That now shows in each run with a long task of a built-in kernel.
In a run with a Python task that slept, it did not, so what held the audit's Python task is still unknown. Workers that have run native code are restarted before their next job.

**Fix.** A worker answers the order to leave once its last task has ended, and is not idle until then. Its hello tells a new leader that it still owes that answer.
That covers every way to leave a job: a cancellation, a failure, a suspension, a patch and a rollback.

**Cost.** The next job starts one round trip and at most 50 ms later. It waits up to 3 s for a worker that does not answer, and then starts on the others if they are enough.

**Test.** `a_job_is_not_given_a_worker_that_is_still_in_a_task_of_a_cancelled_one`, in `testing/sim/tests/sim/stuck_tasks.rs`.
