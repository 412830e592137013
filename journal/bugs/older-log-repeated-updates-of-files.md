# A log that went back repeated updates of files

**Who found it.** An independent tester (a model), on the operator's tools.

**How it showed.** After `stencil recover`, or with a copy of the cluster's folder, jobs gave 470 and 260 for 210.

**Cause.** The lost history had deleted the copies. And a restored cluster gave its next attempt the lost one's number, so copies that were still there passed for its own.

**Fix.** Notes carry the time at which their attempt began. The ledger keeps each changed path's version at each checkpoint, and the first task that uses it after a rollback must find that. A store also records how far back it reaches, for paths that the older log has never heard of.

**Cost.** None beyond [that of the versions](lost-undo-copies-went-unnoticed.md).

**What remains.** If the lost history finished the job, its store is gone. A file that the older log has never heard of is then taken as it is, as a new job would take it.

**Test.** `test_a_cluster_that_is_put_back_from_a_copy_repeats_no_update` in `python/tests/test_rollback_of_files.py`, which also runs the remedy.
