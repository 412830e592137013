# A Slurm line with `--resume-from` could not be submitted again

Found by an independent tester (a model), on the operator's tools.

**How it showed.** A branch from a spin-up was exported at its time limit, and the same line was then refused.

**Cause.** The batch script resumed the branch's own export, and the command then asked for another.

**Fix.** If that export was made under the very same line, the script leaves the option out, unless the line is `mpirun`'s, where it may be the program's own. The cluster does not accept an ancestor in general, since a user may mean to go back to it.

**Test.** `test_a_line_that_branches_from_another_run_goes_on_from_its_own_export`, in `deploy/slurm/test.sh`.
