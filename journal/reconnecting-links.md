# A link outlives its connection

A link now counts records rather than bytes, and keeps [the sealed records themselves](four-copies.md) rather than a copy.

## The problem

A link between two workers was one TCP connection. If the peer took nothing for 4 s, or the connection was reset, the link
was broken and the whole job rolled back. On 24 noisy machines that happened with no fault injected, while 2.5 GB
checkpoints filled the network. We do not know which timeout fired there. Four retransmissions lost in a row, a receiver that
did not read, and a slow handshake would each have been enough.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| A longer timeout | TCP backs off, so an outage of 26 s would stall the job for 51 s. A reset would still cost a rollback |
| Resend from the worker's engine, back to the committed position | Keeps every halo of the whole horizon in memory, out of the cache |
| Acknowledgements of our own | More packets, which cost 180 µs each between virtual machines, and one direction of a connection may be closed |
| **Keep what the socket says is unacknowledged, and resend it on a new connection** | Chosen. No packet is added |

## How it works

A link is a stream of bytes with a name. The sender keeps a copy of its last bytes. After every 96 KiB it asks the socket how
much the peer's system has not acknowledged, and drops the rest but for 32 KiB. When a connection fails, both ends first read
what their systems had accepted. The sender dials again, the receiver says how much of the stream it has, and the sender goes on from
there, even in the middle of a frame. The receiver skips bytes that an older connection has already brought.

The link breaks only if it gets no new connection for four failure timeouts (12 s), if another process answers at the address,
or if five connections in a row carry nothing. A slow link is therefore never broken: each connection that moves a byte starts the
count again. Since a broken link now means a lasting fault, the controller [acts on the first one](stragglers.md#broken-links).

A proxy that acknowledges bytes and then loses them defeats the copy. The receiver's count then shows the gap, the link breaks,
and the job rolls back as it always did.

## Links that are mostly down

At first each outage had the whole 12 s, so a link that was down for 14 s of every 15 never broke, and slowed its job without limit. The check of
liveness found that, and was changed to excuse it. The audit took the excuse out. Outages now draw on one allowance of 12 s, which refills at a quarter of the time
for which the link has a connection (`net/src/mesh/allowance.rs`). Only time spent dialling is drawn, and not the 4 s of silence before it. That is what tells a dead link from a congested
one, which also loses connections but gets new ones at once. So outages of under about 6 s never add up, and neither do rare ones.
If short ones are frequent, [one end is evicted](bugs/leader-19-link-keeps-stalling.md).

## What it costs

One more copy of each byte. Real, on loopback, on a very busy host, three runs of each in turn (`mesh_cost`). The figures are
µs of CPU for a frame, at both ends together.

| Frame | Alone, before | Alone, after | 8 to a flush, before | 8 to a flush, after |
|---|---|---|---|---|
| 1 KiB | 3.7–5.5 | 3.6–4.4 | 0.9–1.1 | 0.9–1.1 |
| 8 KiB | 6.5–8.3 | 7.2–7.3 | 4.4–5.2 | 5.0–5.5 |

So small frames show no difference, and large ones cost about a tenth more. The copy takes about 200 KiB for each link. After a
partition has moved over a link, it keeps room for a few times the socket's send buffer until the link is closed.
[stragglers.md](stragglers.md#broken-links) has what faults cost.
