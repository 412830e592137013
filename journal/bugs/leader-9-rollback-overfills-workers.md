# After a failover, a rollback overfilled the workers that were left

Report: leader 9.

**How it showed.** A job that needed four workers lost one together with the leader, and went on with 48 MiB on a worker of 36.

**Cause.** The rollback was planned from what ranks had told this leader, and the lost one had told it nothing.

**Fix.** The declared fields, which are in the log, must also fit in whole partitions. If one replacement for each lost worker is not enough, a job takes more, up to its `workers`.
Lists are not declared, so those of a rank that has not reported to this leader still count as empty. That is open: a guess from the other ranks could make a job that fits wait for ever, so their sizes would have to be logged.

**Cost.** Such a job now waits for a machine, as it did with no failover.

**Test.** `a_new_leader_waits_for_workers_that_can_hold_the_job`, in `controller/src/tests/memory.rs`.
