# After a failover, a rollback overfilled the workers that were left

Report: leader 9.

**How it showed.** A job that needed four workers lost one together with the leader, and went on with 48 MiB on a worker of 36.

**Cause.** The rollback was planned from what ranks had told this leader, and the lost one had told it nothing.

**Fix.** The declared fields, which are in the log, must also fit in whole partitions. If one replacement for each lost worker is not enough, a job takes more, up to its `workers`.
Lists are not declared, so a job that has any must also have room for its saved checkpoint, whose size is in the log. That is what the rollback restores.

**Cost.** Such a job now waits for a machine, as it did with no failover. A checkpoint is a little larger than its state, so lists that would just fit wait too.
What a lost rank's lists have gained since the checkpoint is still unknown to a new leader (*rest of leader 9*).

**Test.** `a_new_leader_waits_for_workers_that_can_hold_the_job` and `a_new_leader_waits_for_workers_that_can_hold_the_saved_lists`, in `controller/src/tests/memory.rs`.
