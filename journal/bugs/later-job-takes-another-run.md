# A script's second job took over another run

Found by an independent tester (a model), on Slurm, drains and submitted scripts.

**How it showed.** Runs called `exp` and `exp-2` ran at once. The second job of `exp` finished the other's job, and gave 591.25 for 160.

**Cause.** A name that Stencil had made counted as one that the user had given.

**Fix.** The leader refuses a made name that belongs to a live first job, before it replaces that one's driver. The check is not in the log's state machine, so earlier logs replay as they did. Another name was not chosen, since a rerun must find the same one.

**Test.** `test_a_later_job_does_not_take_over_another_run_that_has_its_name`.
