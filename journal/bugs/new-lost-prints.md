# What kernels print during a failover never reaches the driver (open)

Reports: *lost prints*, from [the eighteenth audit](../audits.md#the-eighteenth-audit). The fourteenth had seen five such lines, and counted the promise as held.

**How it showed.** When the leader was killed or paused, 36 to 45 of a job's 600 lines never reached the terminal, and nothing said so. That breaks promise 70. The kill of a worker or a node lost none.

**Cause.** A node sends each line once, and only if it has a leader (`on_printed`, in `node/src/logic/mod.rs`). The leader passes it on only if the driver is connected, and a new leader starts with none. Workers meanwhile run on what they were granted.

**Fix.** None was tried by the audit, which changes no product code.

**Test.** `testing/known_issues/compiled/prints_are_lost_in_a_failover.py`. Its control holds.
