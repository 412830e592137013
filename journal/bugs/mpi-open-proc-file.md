# A rank that held a file of /proc/self could not be restored

**Found by:** an independent tester (a model), on MPI programs.

**How it showed:** The first fault failed the job with "cannot open `/proc/PID/statm` again".

**Cause:** The image had the path with the old process's id.

**Fix:** It has `/proc/self` or `/proc/thread-self` in its place.

**Cost:** None.

**Test:** `test_descriptors_survive_two_rollbacks`, in `python/tests/test_mpi_processes.py`.
