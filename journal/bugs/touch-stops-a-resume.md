# A kernel that touched a file could not be resumed

**Found by** an independent tester (a model), on the fix of [later traces of tasks](resume-finds-later-traces-of-tasks.md).

**How it showed.** A kernel called `Path(f"{step}.done").touch()`, and the job went on after its export. The resume failed with "tasks have updated or looked at `4.done`".

**Cause.** `touch()` first tries to set the file's times. That call's failure counted as asking for the file, so the resumed task seemed to skip making it because it existed.

**Fix.** If a task's first call on a path sets its times or permissions, neither that nor the look with which the following opening begins is a question in its mark. To excuse only the first was tried, and was not enough. A task that asks whether the file exists and then touches it still stops the resume.

**Test.** `test_a_file_that_is_only_touched_is_no_obstacle` and the case `touched marker`, in `python/tests/test_changes_after_exports.py`.
