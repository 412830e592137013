# One rank that made only collective calls was never saved

**Found by:** an independent tester (a model), on MPI programs.

**How it showed:** A job of one rank stayed in its first iteration for good.

**Cause:** An iteration ends at a send, and a collective of one rank sends nothing.

**Fix:** Such a collective takes one tick of logical time.

**Cost:** None.

**Test:** `test_one_rank_that_makes_only_collective_calls_is_saved`, in `python/tests/test_mpi_progress.py`.
