# An allocation that was queued from another login repeated a finished job

Found by an independent tester (a model), on Slurm, drains and submitted scripts.

**How it showed.** Two equal lines were queued from two terminals. The second ran the job again over its result.

**Cause.** Allocations are the same run if their variables are equal, and `SSH_TTY` was not.

**Fix.** A login's variables are left out of that comparison, as they are from a kernel's environment.

**Test.** `test_nor_does_one_that_was_queued_from_another_login`, in `deploy/slurm/test.sh`.
