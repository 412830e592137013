# A replay's writes to a former log went nowhere

Found by an independent tester (a model), on tasks' files under faults.

**How it showed.** After one killed worker, a task renamed an open file to the name of a log, and wrote on. On the workers that had survived, the rest of its lines were lost, and the job succeeded.

**Cause.** A write asks whether it comes from a host that a rollback has replaced. The answer went by the name alone: only the replaced kernels had opened that name as a log. The fence for woken tasks had made every write ask, and not only a log's first.

**Fix.** A file that the running task has made or rewritten is its own. Only the end of its own attempt stops those writes.

**Test.** `test_a_worker_that_survives_loses_no_line` in `python/tests/test_replayed_logs.py`.
