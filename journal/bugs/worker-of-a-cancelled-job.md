# The next job is given a worker that is about to end itself (open)

**Found by** [an audit](../audits.md) (a model), once.

**How it shows.** A job is cancelled, and 3 s later the job that has been given its workers rolls back to its start.

**Cause.** A worker ends itself if a task outlasts its job by 3 s, but the leader hands it on at once. That now shows in each run with a long task of a built-in kernel.
In a run with a Python task that slept, it did not, so what held the audit's Python task is still unknown. Workers that have run native code are restarted before their next job.

**Not tried.** The leader could wait for the worker's word that its cores are free. That changes how every job after a failure gets its workers, to save about 3 s of work.

**Test.** `hangs/next_job_gets_a_doomed_worker` among the known issues.
