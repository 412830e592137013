# A suspended job took its tasks' file as something else had left it

**Found by** an independent tester (a model), on the core.

**How it showed.** A job was suspended, its export was tried under another name, and it was run again. It gave 110 for 60.

**Cause.** After a rollback, another version of a task's file was accepted if the job repeated no task. That allowed for a driver's unobserved compiled code, even in jobs that had none.

**Fix.** It is accepted only if one of the job's drivers has said that it is unobserved, or if the task does not look at the file.

**What remains.** With such a driver, as with compiled code under plain `python`, the script's own change still looks like another's.

**Test.** The first in `python/tests/test_files_of_stopped_jobs.py`.
