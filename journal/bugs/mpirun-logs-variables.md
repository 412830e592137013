# `stencil mpirun -x` put secrets in the controllers' log

**Found by:** an independent tester (a model), on secrets and accounts.

**How it showed:** The value of `-x API_TOKEN` was in all three logs, in the clear.

**Cause:** The variables were part of the kernel's settings. For the same reason a rerun with another `LD_LIBRARY_PATH` was refused.

**Fix:** No value is logged. The first driver writes them to a file in the job's store, which only it and [its
workers](mpirun-under-another-account.md) can reach.

**Cost:** The values stay in the store for as long as that is kept.

**Test:** `test_no_unread_variable_reaches_an_export_or_the_log`, in `python/tests/test_mpi_processes.py`.

**Not chosen:** A digest in the log, as for other jobs, would refuse `-x` unless the nodes had the same value, and would rest on a list of
patterns.
