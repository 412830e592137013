# A recovery that looked in the wrong scratch folder deleted the keys to kept checkpoints

Reports: safety 3.

**How it showed.** The user gave `STENCIL_RECOVER`, but `$TMPDIR` differed. The controllers founded an empty cluster, the script saw nothing
at stake, and it removed `stencil-JOBID`. A second, correct try failed.

**Cause.** The script did not record where the data folders were, and believed a cluster that had no jobs.

**Fix.** Each process notes its data folder in the cluster's folder, and a recovery uses it again. A recovery starts nothing unless most of
the controllers have their logs, and removes nothing unless it finds the job.

**Test.** `test_a_recovery_that_finds_no_work_removes_nothing`, under a real Slurm.
