# A rollback that missed its copies said nothing

**Who found it.** An independent tester (a model), on the operator's tools.

**How it showed.** Another account moved the copies, or a `chmod` made the replay look elsewhere. The job gave 410 for 210.

**Cause.** A missing store counted as empty, its place was chosen anew each time, and the ledger accepted any version of a task's file.

**Fix.** A store that exists keeps its place. The ledger keeps each changed path's version at each checkpoint, and the first task that uses it after a rollback must find that. Otherwise the job fails, and names the file.

**Cost.** Up to four versions for each path in the log.

**Failed attempts.** To log each store's identity was dropped on paper: it misses one deleted copy, and refuses jobs that use each machine's own `/tmp`.
To refuse every other version failed two generated programs, whose drivers change tasks' files in Fortran under plain `python`. So a version that no task has seen since the checkpoint is refused only if notes are known to be gone.

**Test.** `test_a_job_stops_if_its_copies_are_lost` and `test_so_it_does_if_the_notes_of_a_log_are` in `python/tests/test_rollback_of_files.py`, and the test in `crates/paths/src/stores.rs`.
