# A chain that submitted itself began at step 0

Found by an independent tester (a model), on Slurm.

**How it showed.** It ignored its export, and replaced its output.

**Cause.** The successor inherited its submitter's claim to the job's name.

**Fix.** The batch script clears that claim.

**Test.** None. The one that was written passed without the fix and failed with it, and was removed.
