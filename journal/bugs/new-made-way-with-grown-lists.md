# A job that had made way started again on too few workers for its lists

Found in the review of the fix for [leader 13](leader-13-jobs-wait-for-each-other.md).

**How it showed.** A job whose lists had grown to 24 MiB since its checkpoint waited for workers, and made way for another. It then started on three workers that may hold 21 MiB.

**Cause.** What its ranks had reported went with them, so the queue knew only the size of its checkpoint.

**Fix.** A job with lists logs what its ranks held as it makes way. It starts again on as many workers as it had, or on fewer that have room for that.

**Cost.** It waits in the queue as it waited before it made way. The log's format changes.

**Test.** `a_job_that_has_made_way_starts_again_only_on_enough_for_its_grown_lists`, in `controller/src/tests/memory.rs`.
