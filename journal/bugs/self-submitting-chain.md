# A chain that submitted itself began at step 0

Found by an independent tester (a model), on Slurm.

**How it showed.** It ignored its export, and replaced its output.

**Cause.** The successor inherited its submitter's claim to the job's name.

**Fix.** The batch script clears that claim.

**Test.** `test_an_allocation_that_a_driver_submitted_goes_on_from_the_export`, in `deploy/slurm/test.sh`.
