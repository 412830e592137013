# Tasks of microseconds: the lock, the packets, and staying awake

The rules for the loopback and for brief tasks have since [been removed](one-policy.md).

**Problem.** How short can a task be? The measure is METG, the length at which efficiency falls to 50%,
on the ring with 16 cores: as 2 workers of 8 cores (*2x8*, 8x5 partitions) and as 16 workers of one
(*16x1*, 8x6), where every halo that leaves a core goes through a socket.

Unless said otherwise, figures are real and from a quiet 32-core AMD guest, kept to 20 CPUs. Each batch
had a fresh guest, and the same code gave 0.43 on one and 0.50 on another. So compare within a table.
Most trials were single runs of half a second, which repeat to about 0.02. Final figures are in
[the earlier results](earlier-results.md#small-tasks-on-one-host).

## The first three versions

Three runs each.

| Commit | 2x8: METG, us | keeps 0.90, us | at 2 ms | 16x1: METG, us | at 2 ms |
|---|---|---|---|---|---|
| 83a9f5d: flush after every task; idle cores spin for 60 us | 25.0, 28.1, 24.3 | 273, 286, 251 | 0.981, 0.980, 0.980 | 78, 101, 60 | 0.949, 0.946, 0.953 |
| ccb79ec: halos wait for company, up to 50 us and a third of their slack | 36.2, 35.4, 35.0 | 193, 197, 206 | 0.982, 0.983, 0.986 | 67, 47, 48 | 0.946, 0.956, 0.955 |

Holding halos helped one core and hurt eight: a system call stops one core, but a late halo stops them
all. So in 747e787 the cores share the 50 us. That commit also lets an idle core stay awake for up to
4 ms while nobody takes the CPU that it offers, has idle cores claim a task before they go for the lock,
and delivers all frames in one hold of the lock. On a noisy 8-core machine, in single runs, 6x1 at 40 us
went from 0.40 to 0.65, 2x3 at 20 us from 0.39 to 0.49-0.58, and 6x1 at 2 ms from 0.952 to 0.96-0.985.
On the quiet guest it gave 2x8 0.45 at 20 us, and 16x1 0.51-0.52 at 50 us and 0.942-0.950 at 2 ms.

## Many cores: the lock

One core runs about a million empty tasks a second. Eight in one worker, with no network, run 314,000.
The engine's lock is held for 3 us a task, nearly all of it cache misses, because the slots, inboxes,
tape and queue were last written by another core. At 20 us, cores spend 15% of their time waiting for it.

**A steward** (commit 7ad9098) is flat combining with a fixed combiner: while tasks are tiny, one core
runs none and works the engine for the rest, so its memory stays in one cache.

| 2x8 | Empty tasks/s | 10 us | 15 us | 20 us | 30 us |
|---|---|---|---|---|---|
| Turns at the lock (the second row also waited only for halos of the same step) | 366,000; 430,000 | 0.18; 0.24 | 0.31; 0.36 | 0.43; 0.45 | 0.55; 0.58 |
| A steward | 566,000 | 0.33 | 0.40 | 0.45 | 0.55 |
| A steward, pinned | 613,000 | 0.32 | 0.42 | 0.48 | 0.57 |
| A steward that also reads the network | 444,000 | 0.27 | 0.36 | 0.43 | 0.55 |

It halved the engine's cost, as predicted. We predicted a METG of 12 us too, and that was wrong: it
takes one core in eight, and the others then wait for it and for the network instead. It gains only
where more than half of the machine is wasted anyway, for 250 lines of concurrency. **Dropped.**

**When to send.** A core used to take its next task and then flush. While it sent, other cores added to
the link, and it sent theirs too, with its own task still in hand.

| 2x8 | 10 us | 20 us | 30 us | 150 us | TCP segments a stage, at 20 us |
|---|---|---|---|---|---|
| Take a task, then flush | 0.25 | 0.48 | 0.57 | 0.90 | 5.9 |
| Finish, flush, then take a task | 0.25 | 0.49 | 0.63 | 0.90 | 5.6 |
| **Flush before going to the lock** | 0.28 | 0.53 | 0.61 | 0.90 | 9.0 |
| Hold for halos of the same step, 25 us | 0.27 | 0.46 | 0.58 | 0.91 | 3.1 |
| The same, 75 us, and flush before taking a task | 0.20 | 0.38 | 0.52 | 0.90 | 3.4 |

On another guest the gain at 20 us was smaller (0.41 against 0.43 and 0.45), and workers of two cores
lost by it (0.35 against 0.31). **Chosen** for tasks under 50 us on six cores or more. We measured
two and eight; six is a guess between them.

## One core: the packets

With three partitions a worker, a stage sent eight packets to three peers, and a packet costs 12-27 us
at its two ends. MPI sends one to each peer.

| 16x1 | 30 us | 200 us | 2 ms | TCP segments a stage, at 200 us |
|---|---|---|---|---|
| Hold for a third of the slack | 0.41 | 0.75 | 0.962 | 12.0 |
| The same, pinned and never asleep | 0.40 | 0.75 | 0.957 | 12.0 |
| Hold while a task of the same step feeds the link | 0.43 | 0.82 | 0.967 | 6.2 |
| MPI over TCP | 0.46 | 0.85 | 0.979 | |

**Chosen:** a worker's only core runs all of a step's tasks that send, and then flushes (5.1 segments).
That hides no latency, which between machines is what matters most ([latency.md](latency.md)), so it
applies only to peers on the loopback.

## One socket for many cores

[Sharing one connection](halo-transport.md#one-connection-after-all) was chosen between machines, with 2 ms tasks. Timed
alternately on one host, it took 2x8's METG from 24.8, 17.8 and 21.7 us (0ed5a3d) to 39.6, 32.4 and 31.5 (d0159d1).
Our first guess was that cores slept on the lock round the shared TLS state. It was wrong. Three runs each, with the
switches of commit 98f9349:

| 2x8 | Empty tasks/s, thousands | 20 us | 32 us |
|---|---|---|---|
| One connection | 273, 297, 312 | 0.30, 0.33, 0.34 | 0.47, 0.49, 0.50 |
| Spin for the TLS lock | 286, 304, 307 | 0.32, 0.34, 0.34 | 0.47, 0.49, 0.48 |
| Hold halos after brief tasks too | 326, 323, 348 | 0.37, 0.39, 0.39 | 0.54, 0.55, 0.57 |
| Spin for the TLS lock, and for a turn at the socket | 464, 460, 458 | 0.49, 0.47, 0.49 | 0.58, 0.62, 0.63 |
| **A connection each way** | 471, 471, 460 | 0.48, 0.49, 0.50 | 0.61, 0.62, 0.63 |

Taking turns cures it, which points at the kernel's lock on the socket: a read sleeps while another core writes. But
that holds a lock of ours across a system call, just where a core that [gives way](giving-way.md) loses its CPU.
**Chosen:** workers of six cores or more keep a connection each way over the loopback. Between machines nothing changes,
so tasks under about 50 us probably pay the same price there; that was not measured.

The rule for brief tasks moved into `coalesce.rs` with the others. It is still asked before the engine's lock is taken,
which is its point.

## The last point on one core

How far 16x1 is behind MPI over TCP in the same batch, at 2 ms, in percent. The present policy always ran first.

| | One guest | Another |
|---|---|---|
| The present policy | 1.0, 1.35, 0.5 | 0.6, 0.4, 0.9, 0.7, 1.1, 0.6 |
| Never sleep or yield | 0.3, 0.4, 0.5 | 0.5, 0.6, 0.7, 0.7, 0.4, 0.1 |
| Yield, but never sleep | | 0.5, 0.7, 0.7, 0.3, 0.6, 0.1 |
| A connection each way | 0.3, 0.9, 0.6 | |
| No batching of a step | 0.9, 1.4, 1.5 | |

Never sleeping gains about a third of a point, and all 15 such runs were within 1%. **Not adopted:** it would burn the
CPUs of idle workers and of shared hosts. The next thing to try is a core that does not go to sleep after just one slow yield.

## What made no difference

Pinning when there are CPUs to spare. Looking at the network every 8, 40, 80 or 320 us (one run gained 0.04). Asking TCP to delay
its acknowledgements, which left the segment count as it was. At 20 us, never sleeping or yielding gained
0.05 on one guest and nothing on another.

A timed run starts and ends with idle workers, so it includes two commits to the log. That is 4-25 ms,
or up to three points of a half-second run. MPI has no such cost.

## What is left

Shared-memory MPI's METG is about a third of ours. It has no lock and no packets. Matching it would take
an engine for each core, which gives up sharing partitions among cores (the reason for 0.98 against 0.83
on 8x5), and shared memory between workers, which the main job, with one worker a machine, would not use.
Cores now [prefer the partitions that they ran last](real-kernels.md).
