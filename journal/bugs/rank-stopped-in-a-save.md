# A rank that was stopped during a save hung its job

**Found by:** an independent tester (a model), on MPI programs.

**How it showed:** A rank got SIGSTOP while it wrote its image, and had not been replaced after 503 s. A test that stops ranks at a random
moment had once hung in CI, probably for the same reason.

**Cause:** The node counted a stopped process only while one of its worker's cores was in a kernel. A save or a move is no kernel call, but
waits for the rank all the same.

**Fix:** The node counts a stopped descendant of a worker at all times.

**Cost:** An idle worker is now restarted too, if one of its processes stays stopped.

**Test:** `test_a_rank_that_is_stopped_in_a_save_is_replaced`, in `python/tests/test_mpi_progress.py`.

**Not chosen:** Counting a save as a task would have left every other wait outside a task uncovered.
