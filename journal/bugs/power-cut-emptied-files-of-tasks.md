# A power cut emptied the files of saved tasks

**Who found it.** An independent tester (a model), on power cuts.

**How it showed.** After one power cut, 30 to 42 of 80 files were empty, and the job exited with 0.

**Cause.** Nothing synced what tasks wrote. A checkpoint was saved after them, so nothing wrote it again.

**Fix.** A task syncs each file that it has changed, and each folder whose names it has changed, before it ends. An error fails the task.

**Cost.** [The syncs](../syncing-files-of-tasks.md).

**Test.** `test_random_programs` in `python/root_tests/test_power_cuts_of_tasks.py`, and `python/tests/test_syncs_of_tasks.py`.
