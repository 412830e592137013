# A new start could take another job's worker

Reports: the simulator's seeds 170021708, 170025955, 171000643, 171001857, 173988369 and 173990747.

**How it showed.** They broke the invariant that no two jobs hold one worker.

**Cause.** `State::apply` checked that a patch's new workers were still free, but not if the patch came as `StartAgain`. Only the simulator sends one that has new workers, so no user could meet this.

**Fix.** Both are checked alike.

**Cost.** None.

**Test.** `a_job_that_starts_again_takes_no_worker_of_another`.
