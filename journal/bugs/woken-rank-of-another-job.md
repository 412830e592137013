# A woken MPI rank overwrote the next job's results

**Found by** an independent tester (a model), on zones, durable nodes and restored logs.

**How it showed.** A machine was paused, and its job was cancelled. Another job finished in that folder. The machine woke, and its rank wrote the file again.

**Cause.** Only a job's own next attempt closed its gates, and a cancelled job has none.

**Fix.** Each attempt first asks the leader about the other jobs that have stores beside its own, and closes the gates of those that are over. A gate keeps its name, by which a retry numbers its attempt.

**What remains.** Such a rank can still write to a file that it had open, and only a later MPI job fences it.

**Test.** `test_a_woken_rank_of_a_cancelled_job_leaves_the_next_jobs_files`, in `python/tests/test_mpi_processes.py`.
