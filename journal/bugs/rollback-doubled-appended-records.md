# A rollback doubled appended records

**Who found it.** An independent tester (a model), on users' files.

**How it showed.** A kernel read back its own history after a kill, and got a mean of 4.07 for 4.5.

**Cause.** Whatever was opened to append counted as a log, and was never put back.

**Fix.** [Each task notes the bytes that it adds](../undoing-appends.md), and a rollback cuts them off. If they lie among another program's, nothing is cut, and the job may not read the file.

**Cost.** [The syncs](../syncing-files-of-tasks.md). A task that adds to an open log asks the leader, as one that opens it does. The job saves before its script reads such a file.

**Test.** `test_a_log_ends_as_in_a_serial_run` and the three after it, in `python/tests/test_rollback_of_files.py`.
