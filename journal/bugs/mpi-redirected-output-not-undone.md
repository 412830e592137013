# A redirected standard output was not rolled back after a restore

**Found by:** an independent tester (a model), on MPI programs.

**How it showed:** After `freopen` and two killed workers, each log had 4,284 lines for 4,000.

**Cause:** A restored rank noted its standard streams after it had opened its files again, and so took the log for its worker's stream.

**Fix:** They are noted before the files are opened.

**Cost:** None.

**Test:** `test_descriptors_survive_two_rollbacks`, in `python/tests/test_mpi_processes.py`.
