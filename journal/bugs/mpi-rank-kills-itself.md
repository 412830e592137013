# A rank that ended itself by a signal rolled back for ever

**Found by:** an independent tester (a model), on MPI programs.

**How it showed:** After `raise(SIGTERM)` the job had rolled back up to 21 times in 45 s, and a sound machine was in quarantine.

**Cause:** Each SIGTERM, SIGKILL, SIGHUP or SIGINT was taken for a kill from outside.

**Fix:** The filter traps `kill` and its like, and the rank tells its worker before it signals itself. A handler that raises its own signal
again does not count. `kill(0, ...)` reaches only the rank.

**Cost:** None.

**Test:** `test_a_rank_that_kills_itself_fails_its_job`, in `python/tests/test_mpi_progress.py`.

**Not chosen:** Failing a job after three deaths in one iteration would also fail it for three kills from outside.
