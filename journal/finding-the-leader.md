# How a thousand nodes find the next leader

## The problem

A failover may pause a job for 2 s, and must roll nothing back. The new leader gives up on a worker
after 3 s. In that time 1,200 nodes have to find it, and then 1,200 workers have to connect to it.

Workers do not search: their node tells them where to go. A node whose leader has been silent for
600 ms does not hang up, but looks elsewhere while the session stays open. So a leader that was only
paused loses nobody. The open question was how to look.

## Options

All runs are real processes with `wait` kernels on one 32-core host: 1,200 stand-in machines of one
worker, development build, leader killed with SIGKILL. The host was saturated (load 60 to 140), by
these 2,400 processes and by other work. Times are seconds after the kill.

| How nodes look | A leader is elected | The last node has joined it |
|---|---|---|
| Dial and ask, every 50 ms or so; a follower hangs up | 3.0, 5.1, 5.3 | 4.1, and twice not within 6 |
| Stay connected to followers, and ask as often | 1.3, 1.3, 1.6 | 1.7, 1.8, 2.2 |
| Stay connected, and be told (chosen) | 0.58 to 0.82 (8 runs) | 0.83 to 1.26 |

The first is what the controller did at commit fd6feaa, and the second what nodes did at 53b6d32.
The first was measured by putting its one line back.

The search itself was what slowed the election: the handshakes arrive on the thread that also carries
the votes. We expected keeping connections open to cure that, and it cured only half, because plain
questions at that rate delay votes too. Now a follower keeps the nodes that it turned away, and sends
them `Elected` when it learns of a leader. A node asks them only after a full second, as a backstop.
It costs each follower one idle connection for each node.

`Elected` is not just another `NotLeader`. If it were, one that crossed a hello would be taken for
its answer, and the node would stop sending updates to a controller that had just accepted it.

## What the measurement found besides

With the nodes all back in 1.3 s, two runs of three still rolled back, one of them losing 242 workers
that were alive. The controller's loop took about one new connection for each turn, and turns grow
with the cluster. It now takes all that wait, and five runs of five rolled nothing back. No test of a
small cluster shows this, and the simulator does not run that loop.

## A small cluster

`bench/outages.py`, release build, 4 machines, real, host busy (load 33 to 65). The longest gap between
two commits, in three runs. After a rollback it includes replaying up to a second of work.

| Fault | Gap, s | Rollbacks |
|---|---|---|
| Leader killed | 0.68 to 0.74 | 0 |
| Leader stopped | 0.66 to 0.91 | 0 |
| Worker killed | 1.04 to 1.09 | 1 |
| Worker stopped | 3.95 to 4.14 | 1 |
| Node killed | 1.38 to 1.67 | 1 |
| Node stopped | 3.20 to 3.31 | 1 |

With 1,200 workers on 60 nodes of one quiet host, a new leader [commits within 1.4 s](earlier-results.md#failover-at-1200-workers-emulated).
Not measured: a failover on 1,200 separate machines.
