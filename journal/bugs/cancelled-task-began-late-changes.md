# A paused task of a cancelled job began new changes

**Who found it.** It was a known issue.

**How it showed.** A task that had changed a file was paused, and its job was cancelled. When it woke, it overwrote what the user had put there.

**Cause.** A task asked the leader only once, and no replay came to close its gate.

**Fix.** It asks again before a change if its answer is over 0.1 s old.

**Cost.** A long task asks up to ten times a second while it changes files.

**What remains.** A file that it has open already, and a pause between the answer and the call. To replace open files as the job ends could lose what the user is writing to them.

**Test.** `test_a_paused_task_of_a_cancelled_job_makes_no_further_change` in `python/tests/test_rollback_of_files.py`.
