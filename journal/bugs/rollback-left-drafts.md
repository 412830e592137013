# A rollback left the files that its replay did not name

**Who found it.** An independent tester (a model), on users' files.

**How it showed.** Tasks wrote drafts with random names and renamed them. After a kill there were 27 files for 24.

**Cause.** A path was put back only when a task of the replay used it.

**Fix.** The log lists the folders that hold a job's notes. Before a worker's first task of an attempt, it has each of those undone whole. A store that the log never heard of is undone when a task first comes to it.
One task claims a store by making a link, and the others wait for its mark. A file lock would not do: some file systems have none, and a second rollback would undo the replay.

**Cost.** One task restores a whole store while the others wait. Since files now vanish until the replay makes them again, the job saves before its script lists a folder that tasks have changed.

**Test.** `test_a_draft_goes_although_the_replay_uses_no_file` in `python/tests/test_rollback_of_files.py`, and `python/tests/test_file_histories.py`.
