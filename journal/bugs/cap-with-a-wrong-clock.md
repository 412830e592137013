# A new leader whose clock was behind let a slowed job pass its cap

**Found by** an independent tester (a model), in the controller's tests.

**How it showed.** Two blocks took twice the cap, the leader died, and its successor committed them with no checkpoint.

**Cause.** The successor took their time from the wall clock, even where the log showed that its clock was behind.

**Fix.** A controller notes if it ever applies a command from its own future. If it has, or if the job's last event lies there, it commits the blocks that it inherits only with a checkpoint.

**Tried.** To do that after every failover needs no clock at all. But every capped job then stands still until all its grants are done and saved, even with a cap of an hour.
Three tests of failovers failed, one of them a fault test whose job no longer finished in time. So we undid it.

**What remains.** A successor that has restarted or lagged may apply every command too late to see the difference. The cap can then be passed by that difference, if the job has slowed at the same time.

**Test.** `a_slowdown_counts_though_the_leader_dies_and_the_next_ones_clock_is_behind`, and `leader/slowdown_is_missed_with_a_wrong_clock` among the known issues for what remains.
