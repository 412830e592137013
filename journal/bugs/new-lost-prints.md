# What kernels printed during a failover never reached the driver

Reports: *lost prints*, from [the eighteenth audit](../audits.md#the-eighteenth-audit). The fourteenth had seen five such lines, and counted the promise as held.

**How it showed.** When the leader was killed or paused, 36 to 45 of a job's 600 lines never reached the terminal, and nothing said so. That breaks promise 70. The kill of a worker or a node lost none.

**Cause.** A node sent each line once, and only if it had a leader. The leader passed it on only if the driver was connected, and a new leader starts with none. Workers meanwhile run on what they were granted.

**Fix.** A node keeps its lines until a leader has answered them, and sends the rest to each new session. A driver that reconnects is sent what the leader has taken since a second before it last heard from that driver.

**Cost.** The wire format changes, and each message of printed lines gets an answer. Lines can come twice after a failover or a reconnection, as the contract allows. A node keeps at most 1 MiB of them, as the leader does for a job.

**Test.** `test_what_kernels_print_during_a_failover_reaches_the_user`, in `python/tests/test_command.py`, and `the_next_leader_is_sent_the_prints_that_none_has_taken`.
