# A replay did not notice that an input's link led to another file

**Found by:** an independent tester (a model), on MPI programs.

**How it showed:** A user pointed `forcing` at the next file, and a worker was killed. The replay read the new file for old steps, and the
job ended with 0.

**Cause:** Only the file at the end of the path was noted.

**Fix:** A rank also notes each link on the way that the user could replace, and the first missing name if the input is absent. A rollback
compares those.

**Cost:** Each `open` walks its path once more.

**Test:** `test_a_replay_fails_if_the_way_to_an_input_has_changed`, in `python/tests/test_mpi_processes.py`.
