# The halo transport has no thread, and one connection for both directions

The record layer and the way in which links share a connection have since been [replaced](four-copies.md).

**The problem.** Halos are the only traffic that grows with tasks, and a worker has no core to spare for it: every
microsecond of transport is taken from goodput. The traffic must still be authenticated and encrypted.

**What we built.** `Mesh` in `crates/net` is epoll and rustls's unbuffered interface, driven by the compute threads between
tasks. A frame costs one `send`, one `epoll_wait` and one `recv`, and frames that share a flush share those.
We did not build a version with an I/O thread, so we have no figure for it.

**Figures** of the first version, which had a connection for each direction. Real, on loopback, on a 32-core Xeon virtual machine that others were using (load 6 to 8), from
`cargo run --release -p stencil-net --example mesh_cost`. Each is the range of four runs, in µs. CPU covers both ends and
the kernel. The bare TCP rows make the same system calls with no framing or encryption, so they are the floor.

| | Frame | One-way latency, median | 99th percentile | CPU a frame, alone | CPU a frame, 8 to a flush |
|---|---|---|---|---|---|
| Mesh | 1 KiB | 5.0–5.1 | 7.7–13.9 | 3.7–3.8 | 0.8–0.9 |
| Bare TCP, a connection each way | 1 KiB | 5.3–9.8 | 7.7–19.4 | 3.0–3.1 | 0.4 |
| Bare TCP, one connection | 1 KiB | 4.0–4.2 | 5.9–8.0 | 2.2–2.3 | 0.3–0.4 |
| Mesh | 8 KiB | 8.6–8.8 | 16.0–18.4 | 6.3–6.5 | 3.9–4.1 |
| Bare TCP, a connection each way | 8 KiB | 6.8–12.5 | 13.0–24.9 | 3.3–3.4 | 1.1–1.2 |
| Bare TCP, one connection | 8 KiB | 5.4–5.7 | 9.9–13.8 | 2.7 | 1.1–1.2 |

A poll with nothing to do takes 0.16 µs. Latency is noisy (one run of 64-byte frames had a median of 9.9 µs, the others
5.5 to 5.9); CPU is steady. A real network card will add to every row.

**What follows.**

- *Sharing a flush matters most.* It makes a 1 KiB frame four times cheaper, which no change below comes near.
- *One connection for both directions* would save 0.8 µs of a lone 1 KiB frame, and under 0.1 µs of a batched one, because
  acknowledgements would ride on data. It needs a tie-break when both sides dial at once (the usual case), a lock shared by
  senders and the poller around the TLS state, and a way to close one direction without causing a rollback in the other.
  So at first we kept a connection each way. A virtual network changed that: see below.
- *rustls still allocates and copies* once for each record received and more for each sent, even unbuffered; our own
  buffers are reused. In a profile AES-GCM took 9.9% of the samples, all copying 3.0% and `free` 0.5%. A record layer of our
  own could win only part of that, and would be cryptography to maintain.

**Two traps.** Events are edge-triggered, so a connection whose 1 MiB turn ends re-arms itself. And "skip the flush if
another thread holds the lock" strands a frame pushed just as the holder leaves; a counter of requests makes the holder go
round again.

A connection that fails is now [replaced](reconnecting-links.md). **Failure detection** is the kernel's: `TCP_USER_TIMEOUT` of 4 s, with a keepalive probe each second. With loopback taken down
in a private network namespace (one run each), a 2 s cut broke neither an idle nor a busy link and lost none of 285 frames.
A lasting cut was reported after 3.2 s on the idle link and 4.4 s on the busy one. The kernel also counts a full receive window
as silence, so a worker must poll every second or so even when all its cores are inside long kernels.

## One connection after all

**The problem.** Between virtual machines a packet costs about 180 µs of CPU ([latency.md](latency.md)), and so does a bare
acknowledgement. There were about two of those for every three packets of halos.

**The design** (commit d59f7e8; its parent has a connection each way). A link is still one-way, and still dials. After the
greeting the two meshes exchange random ids. When the one with the greater id holds a connection each way with one peer, its
link says goodbye (TLS's own half-close) at the end of a frame, waits for the peer's goodbye, and goes on over the peer's
connection. That costs one round trip, once. It answers the three objections above:

- *No tie-break at dialling.* Adopting an accepted connection instead of dialling would save a handshake. But it needs each
  peer to state its address, and could give a new attempt a connection to a process that is dead. A fresh dial proves the
  path, and the id proves that both connections reach the same process. If pairing never happens, there are just two connections.
- *Each direction serves one link, ever.* A worker that gives up its seat abandons a frame halfway and says goodbye, and the
  peer's link lives on. Otherwise every job's end would look like a fault to the slower neighbour.
- *The shared TLS state is locked only to encrypt or decrypt,* never across a system call. The price is two more copies of
  what is received.

**Figures.** Four 8-core virtual machines with noisy neighbours, old and new alternately
(`bench/results/transport-4-machines.jsonl` in commit 46e52b2). Packets are for one machine, over the range of machines and runs.

| | A connection each way | One connection |
|---|---|---|
| Ring, one worker a machine (real): efficiency | 0.737, 0.751, 0.899 | 0.874, 0.820, 0.908 |
| ...packets sent a second | 1,370-1,700 | 1,300-1,390 |
| Ring, 20 workers a machine (emulated): efficiency | 0.772, 0.641, 0.739 | 0.791, 0.764, 0.803 |
| ...packets of halos to other machines, a second | 5,500-7,400 | 6,300-7,200 |
| ...bare acknowledgements to them | 2,800-5,400 | 1,400-2,000 |

The new one won all six pairs, but other tenants moved the results by more than it did: the quietest pair differs by one
point. On loopback (`mesh_cost`, three runs each on a very busy host) a lone 1 KiB frame cost 4.5-6.1 µs of CPU before and
3.6-5.4 after, and an 8 KiB one 6.5-7.5 before and 6.5-9.1 after.

**An exception.** With tasks of microseconds, many cores get in each other's way on one socket. So over the loopback, workers of
six cores or more keep a connection each way ([small-tasks.md](small-tasks.md#one-socket-for-many-cores)).

**The acknowledgements that remain,** one for every four packets. We guessed that Linux's estimate of the peer's segment size
was the cause, since more than one segment's worth is acknowledged at once. Opening with 32 KB of padding, and never sending
the same length twice running, did hold the estimate at 32 KB, and removed none of them (commit c74b157). The likely cause is
another rule: a read that empties the socket acknowledges at once if two short segments have come since we last sent. Then the
cure is to send once a stage, which is for the coalescer.

**Congestion control.** The machines use BBR, whose pacing we suspected. It never leaves its start-up phase on these
connections and paces at over 2 Gbit/s, or 20 µs for a packet of halos. Reno gained nothing ([crowded-machines.md](crowded-machines.md)).
