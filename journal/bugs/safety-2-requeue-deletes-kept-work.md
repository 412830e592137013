# A requeued Slurm job deleted the keys to its own kept checkpoints

Reports: safety 2.

**How it showed.** Slurm requeued a batch job under its old id. The second run could not make `stencil-JOBID`, and removed it as it cleaned
up, with the cluster's only keys.

**Cause.** The script took every run without `STENCIL_RECOVER` for a first one, and removed a folder that it had not made.

**Fix.** A run that finds the folder is a recovery. The script removes a folder only if it has made it, or has found the job in that
cluster. If it is given other nodes, it says which it needs.

**Test.** `test_a_requeued_job_goes_on_from_its_stores` and `test_a_job_that_is_requeued_on_other_nodes_keeps_its_stores`, under a real
Slurm.
