# `stencil mpirun` failed if the nodes had an account of their own

**Found by:** an independent tester (a model), on the operator's tools.

**How it showed:** On the documented deployment every MPI job failed at once with "is no folder that ranks can write to".

**Cause:** The driver made the job's store, private to its user, and ranks trust only a store of their own account.

**Fix:** Such workers make a store of their own. The driver's variables and marks, and a failed job's last lines, pass through a folder in
the driver's store whose random name is in the kernel's settings. If other accounts can write to the working directory, they may pass
through the driver's store, but not list it.

**Cost:** The user cannot delete the nodes' store. The nodes delete it when they next start such a job, if the driver's is gone and no
export was made.

**Test:** `test_a_job_runs_on_nodes_of_another_account`, in `python/root_tests/test_mpi_places.py`.

**Not chosen:** One store that a group may write to would let any member plant notes, which a rollback obeys.
