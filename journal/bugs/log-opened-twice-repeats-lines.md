# A partition's own log repeated lines if a stopped task had opened it twice

**Found by** an independent tester (a model), with random programs under faults.

**How it showed.** A task added a line, opened its log again, added another, and was stopped by a rollback. The log was not cut, and the job gave a wrong answer.

**Cause.** A descriptor tells its count of bytes as it is closed, or as its task returns. Only the first had, yet the sum was noted as exact. So the rest seemed to be a stranger's.

**Fix.** The count is exact only if the task has returned, and has not been fenced.

**Cost.** The end of such a log is kept aside, with a warning, as a killed worker's is.

**Test.** `test_a_log_is_cut_if_its_task_was_stopped_in_a_second_opening` in `python/tests/test_rollback_of_files.py`.
