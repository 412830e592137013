# A queued allocation reported an unfinished run as finished

Found by an independent tester (a model), on the operator's tools.

**How it showed.** After a warning between a script's two jobs, the rest of the chain exited with 0, and its `afterok` step ran.

**Cause.** [An earlier fix](queued-allocation-repeats-a-job.md) left one note for a finished job and for a script that had succeeded.

**Fix.** There are two notes. After the first, an allocation refuses, or carries on if `STENCIL_RERUN=0`.

**Test.** `test_a_queued_allocation_carries_on_after_a_failed_script_if_the_user_asks`, in `deploy/slurm/test.sh`.
