# A replay did not notice that an input's link led to another file

**Found by:** an independent tester (a model), on MPI programs.

**How it showed:** A user pointed `forcing` at the next file, and a worker was killed. The replay read the new file for old steps, and the
job ended with 0.

**Cause:** Only the file at the end of the path was noted.

**Fix:** A rank also notes each link on the way that the user could replace. A rollback
compares those.

**Tried, and undone:** An absent input was noted too. An independent tester (a model) then showed that one lost worker failed a model which had
waited for its next file, and that a job which had aborted for a missing file could not be retried. So a replay can still find a file early.

**Cost:** Each `open` walks its path once more.

**Test:** `test_a_replay_fails_if_the_way_to_an_input_has_changed` and `test_a_replay_may_find_an_input_that_was_awaited`, in `python/tests/test_mpi_processes.py`.
