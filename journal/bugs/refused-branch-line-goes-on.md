# A Slurm line that was refused ran from another export the second time

**Found by** an independent tester (a model), on [an earlier fix](branch-line-is-refused.md), which caused it.

**How it showed.** A run had branched from `cold`. A line with `--resume-from warm.restart` was refused. Submitted again, it exited with 0, and gave the answer of the branch from `cold`.

**Cause.** The batch script left `--resume-from` out of any line that had tried to export the job, as a refused one does while it cleans up.

**Fix.** It does so only for the line that began the run, which it notes before any driver starts.

**Test.** `test_a_line_that_branches_from_another_run_goes_on_from_its_own_export`, in `deploy/slurm/test.sh`.
