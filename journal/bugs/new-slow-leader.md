# No controller led while the leader's network was slow

Reports: slow leader. It is fixed if a majority of controllers is quick. [The rest](new-slow-quorums.md) has its own file.

**How it showed.** In [the fifteenth audit](../audits.md#the-fifteenth-audit), a delay of 230 ms each way on the leader's machine left no leader for the 90 s that it lasted. By reading, c052d20 has the same rule.

**Cause.** An answer counts from when its heartbeat was sent, and only one is under way, so the newest is up to two round trips old. Beyond the lease of 400 ms Raft takes no writes, and beyond 600 ms the leader stops serving.
But followers stand only after 550 to 800 ms without a heartbeat. For round trips between those limits nobody led.

**Fix.** Each member times a round trip to a quorum five times a second, and followers attach theirs to their answers (`consensus/src/member/distance.rs`). A leader whose own exceeds 150 ms sends its followers nothing for 3 s,
if one of them needs under 50 ms, and has the witnesses to be elected without the leader's vote. Both the median of nine round trips and the latest must say so. To Raft this is only a loss of messages.
Raft's transfer of leadership would need a new connection over the slow link.

On real processes, requests were accepted again within 6 s with 100, 230, 350, 600 and 2,000 ms each way, and with 450 ms in either direction alone. From 350 ms on, the followers stand by themselves.

**A wrong first version** looked only at the followers' median. When all links slowed to 100 ms at once, that was out of date, the leader gave way, and nobody won an election in the 25 s that followed.
So a leader must not fall silent merely because its own lease lapses.

**A review** found two more such cases, with one link between followers cut and the leader's links, or all, at 100 ms each way. A follower counted the leader in its quorum, and offered a round trip
that was seconds old, since it was waiting for the cut link. A leader that could have served gave way, and nobody led for up to 22 s. So a follower now leaves the leader out, and its offer lapses after 800 ms.

**Cost.** Five small messages a second from each controller to each other, and a failover that rolls nothing back. The formats of messages and of the log change.

**Test.** `consensus/src/tests/slow_links.rs`. The simulator's log has no leases, so `a_leader_that_gives_way_for_its_slow_network_costs_no_rollback` shows only what jobs make of such a failover.
