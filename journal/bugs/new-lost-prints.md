# What kernels printed during a failover never reached the driver

Reports: *lost prints*, from [the eighteenth audit](../audits.md#the-eighteenth-audit). The fourteenth had seen five such lines, and counted the promise as held.

**How it showed.** When the leader was killed or paused, 36 to 45 of a job's 600 lines never reached the terminal, and nothing said so. That breaks promise 70. The kill of a worker or a node lost none.

**Cause.** A node sent each line once, and only if it had a leader. The leader passed it on only if the driver was connected, and a new leader starts with none. Workers meanwhile run on what they were granted.

**Fix.** A node keeps its lines until a leader has answered them, and sends the rest to each new session. A driver that reconnects is sent what the leader has taken since a few seconds before it last heard from that driver.

A review found two more losses. The driver kept only 256 messages until it showed them, so most of a backlog was dropped; it now keeps 16 MiB. And a driver that had been paused spoke once more before it dropped its connection unread, which the leader took for a receipt. Each lost over 1,000 of 4,500 lines.

**Cost.** The wire format changes, and each message of printed lines gets an answer. Lines can come twice after a failover or a reconnection, as the contract allows. A node keeps at most 1 MiB of them, as the leader does for a job.

**Still open** (*rest of lost prints*). A leader answers a node before the driver has the lines, so they are lost if it dies first. No fix was tried: it needs receipts from the driver, passed on to each node. The case is `prints_are_lost_in_two_failovers.py`, in `testing/known_issues/compiled`. [Bursts and long lines](bursts-and-long-lines-of-prints.md) were fixed later.

**Test.** `test_what_kernels_print_during_a_failover_reaches_the_user` and `test_a_driver_that_was_away_*`, in `python/tests/test_command.py`, and `the_next_leader_is_sent_the_prints_that_none_has_taken`.
