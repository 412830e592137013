# A new log with a second name failed its replay

Found by an independent tester (a model), on tasks' files under faults.

**How it showed.** A task began a log, the next linked it to a name that sorts later, and one killed worker then failed the job: "holds some lines twice".

**Cause.** A rollback keeps the inode of a log that has other names. So it emptied this log, where it should have removed it.

**Fix.** Other names keep the inode only if the log is to stay.

**Test.** `test_a_new_log_may_get_a_second_name` in `python/tests/test_replayed_logs.py`.
