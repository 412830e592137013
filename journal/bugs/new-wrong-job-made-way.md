# Of two jobs that lacked workers, the wrong one made way

Found in the review of the fix for [leader 13](leader-13-jobs-wait-for-each-other.md).

**How it showed.** A small job was suspended for a large one that still could not run, and that kept the workers which the small one needed. Neither committed again.
The same happened if the large one ran, and then lost another worker.
Where neither could run, one was suspended for nothing, and so lost its workers to any queued job.

**Cause.** Whichever job looked first was suspended, and after that only one lacked workers.

**Fix.** A stalled job makes way only for one that could go on with the workers of all stalled jobs. That may be a queued job, if it has run before. One that has just rolled back, or that waits for its checkpoint, does not count.

**Cost.** A job that stalls briefly can lose its workers to one that was woken or retried, and then waits its turn.

**Test.** `of_two_jobs_that_lack_workers_the_one_that_cannot_fit_makes_way` and `jobs_that_lack_workers_keep_their_place_if_neither_could_use_the_others`, in `controller/src/tests/memory.rs`.
