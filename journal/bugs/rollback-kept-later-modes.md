# A rollback kept later permissions and times

**Who found it.** An independent tester (a model), on users' files.

**How it showed.** A replay saw a mode that a later step had set, and gave 8 for 4.

**Cause.** To set a mode or a time counted as a look.

**Fix.** It now leaves a small note, and passes the task's gate, also if it is done through a descriptor. It is still a look for the rules between partitions, so all of them may make one tool executable.

**Cost.** One synced note for each such path and checkpoint.

**Test.** `test_modes_and_times_are_put_back` in `python/tests/test_rollback_of_files.py`.
