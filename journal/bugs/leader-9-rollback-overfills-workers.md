# After a failover, a rollback overfilled the workers that were left

Report: leader 9.

**How it showed.** A job that needed four workers lost one together with the leader, and went on with 48 MiB on a worker of 36.

**Cause.** The rollback was planned from what ranks had told this leader, and the lost one had told it nothing.

**Fix.** The declared fields, which are in the log, must also fit in whole partitions. If one replacement for each lost worker is not enough, a job takes more, up to its `workers`.
Lists are not declared, so a job that has any must also have room for its saved checkpoint, whose size is in the log. That is what the rollback restores.
At first, what lists had gained since then was not counted (*rest of leader 9*). Each commit of such a job now logs what its ranks hold, unless a move is under way, and the job must have room for the size at its furthest commit.

**Cost.** Such a job now waits for a machine, as it did with no failover. A checkpoint is a little larger than its state, so lists that would just fit wait too.
The log's format changes, and a commit is a few bytes longer. Growth in blocks that are not yet committed is unknown to a new leader, as is growth that is still to come.

**Test.** `a_new_leader_waits_for_workers_that_can_hold_the_job`, `a_new_leader_waits_for_workers_that_can_hold_the_saved_lists` and `a_new_leader_waits_for_workers_that_can_hold_the_grown_lists`, in `controller/src/tests/memory.rs`.
