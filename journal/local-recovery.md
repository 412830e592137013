# Replaying only the lost partitions halves the loss, and costs too much memory to keep

**Local recovery has been deleted.** Commit 0228df7 has all of its code, tests, scripts and raw results. The
reasons are [at the end](#why-it-was-deleted); the rest of this entry is as it was written.

**Problem.** A rollback loses the whole age of the checkpoint on every core, and every worker reads its
shard again, although only one worker's partitions were lost.

## The design

The job stays in its attempt, so positions, ticks and stamps keep their meaning.

- Each member logs the frames that it sends to others, in a ring of chunks, back to the saved checkpoint.
  The controller keeps the orders that far back.
- An *heir* takes the lost member's seat, at the committed position.
- *Guests*, on the idle cores of the heir and of survivors, restore the lost partitions and replay up to
  that position. Survivors send them logged halos and totals. They send only to each other, and their last
  order is an ordinary move to the heir. There is no separate path for a replay on the heir alone: that
  is a single guest.
- From there the heir runs as any member does, fed at first from the logs. What it sends twice is dropped.

**The old process needs no fence of its own.** The leader knows it by its incarnation, and tells it to
leave. The pending checkpoint is abandoned, so nothing that it writes is used. Its inputs were right, so
any frame that it still sends is the same as the heir's. We rejected a new member id for the heir, on
paper: every survivor's routes and every granted patch would have to be rewritten.

**Held halos.** A halo of a field that is never written is sent once, long before the checkpoint. Rather
than save such halos or keep the last on each link, a checkpoint marks all halos stale. The next block's
fix-ups send them again, into the log. It is one line, and one exchange for each checkpoint.

**A kernel that is not deterministic.** The first version would have hidden one, since a replay's partial
sums were dropped as repeats. Now the first guest adds the guests' parts to those logged by the members
along the tree above the lost ones, and compares that with the logged total. The logged total still steers
the replay: one that steered itself could go round a loop more often than its logs, and hang.

**It gives way to a rollback,** whose reason says why, when: there is no heir or no survivor; a log
overflowed; since the checkpoint, a lost member's partitions moved or were relinked, any member joined or
left, another local recovery took place, or over 64 MiB were uploaded; a patch is not yet committed; or
anything else fails during the replay, the leader included.

## Measurements

All **emulated**: real processes on one host, 8 slots and about 20 partitions a worker, 2 ms `wait`
tasks, balancer on, checkpoints in memory-backed folders. The host was very busy (load 80 to 380 on 32
cores). A node and its worker are killed, and a spare takes over; that is noticed in 0.2 s, and a machine
that falls silent would add 3 s to both. Three runs each, alternating, and every digest matched.
`bench/local_recovery.py`, `bench/results/local-recovery*.jsonl`, both in commit c6297cb.

| Job | Age | Seconds lost: rollback | local | MiB moved: rollback | local |
|---|---|---|---|---|---|
| ring, 16 workers | 10 s | 10.5, 10.3, 10.3 | 5.6, 5.5, 5.2 | 616-640 | 163-164 |
| | 40 s | 39.8, 40.5, 40.4 | 19.4, 21.1, 20.6 | 2,240-2,280 | 387-413 |
| ring, 48 workers | 10 s | 10.6, 10.3, 10.1 | 5.2, 5.3, 5.0 | 1,798-1,848 | 294-338 |
| ocean, 16 workers, 4 MiB a partition | 10 s | 10.6, 10.9, 11.0 | 7.3, 7.7, 7.5 | 6,138-6,268 | 1,078-1,620 |
| | 40 s | 40.2, 40.6, 42.3 | **40.5**, 29.4, 29.6 | 18,435-19,148 | **17,698**, 3,036, 2,682 |

The bold run rolled back, since partitions had moved after the checkpoint. Bytes are all that crossed
loopback until the job was 60 iterations further: reads from a machine's own store, repairs, and those 60
iterations too.

| Peak MiB in a worker, median (most) | rollback | local, at 10 s | local, at 40 s |
|---|---|---|---|
| ring, with almost no state | 14 (15) | 47 (48) | 146 (157) |
| ocean, with 80 MiB of state | 185 (219) | 343 (467) | 1,058 (1,593) |

The ocean ran with `local:1800`. At the default cap, an eighth of a worker's memory and about 400 MiB on
those stand-ins, three of four recoveries overflowed and rolled back, which cost no more than 0.4 s extra.

With no faults and a checkpoint every 5 s (`bench/local_recovery_cost.py`):

| | rollback | local |
|---|---|---|
| ring, 2 ms: efficiency | 0.914, 0.891, 0.899 | 0.922, 0.889, 0.901 |
| worker CPU for a task, µs | 40.3, 40.9, 43.5 | 44.0, 46.6, 45.3 |
| ocean, 2 ms, 16 MiB, no balancer: efficiency | 0.525, 0.566, 0.576 | 0.565, 0.563, 0.568 |
| ring, empty tasks, one-core workers (real): CPU for a task, µs | 10.8, 11.2, 9.8 | 12.2, 10.7, 11.4 |
| tasks a second, thousands | 131, 140, 119 | 151, 110, 101 |
| peak MiB | 13 | 315, 177, 172 |

**On separate machines** (real; the ocean on 7 workers of 8 cores and a spare, 16 MiB a partition, about 18 s after a
checkpoint began), a rollback lost 19.4, 22.1 and 19.5 s, and a local recovery 12.9, 12.8 and 10.3 (`bench/results/recovery-8-machines.jsonl` in commit 46e52b2).
That is 40% less, rather than a quarter: there the job waits for the network, and a replay on two or three workers does so less.

## The choice

**Rollback stays the default.** The time that logging takes is lost in this host's noise at 2 ms, and is
about 8% of the CPU for empty tasks. Memory decides it. The ocean's log grows by 20 MiB/s in the median
worker and 33 in the worst. Projected to a minute between checkpoints, that is 1.2 to 2 GiB: four to six
times a worker's state at 16 MiB a partition, and half to four fifths of it at 125 MB, on top of the copy
that a checkpoint may hold. Neither fits under 2.2 times the state. What it buys is a quarter of a loss
that is rare, and only if there is a spare and nothing has moved.

It is the better choice for small halos, frequent failures, many partitions a core, or a network that
cannot bear everybody's replay: a local replay's traffic does not grow with the job, and a rollback's does.

**Our wrong guess** was that spreading would make the replay nearly free. A partition is a sequential
program, so more cores than partitions are no use. With 20 partitions on 8 cores, the best is 2.5 times
the job's pace, and the ring reached 2. On the ocean the replay goes at the pace of the costliest lost
partition, up to twice the mean, and reached 1.4. Three workers were enough to host every replay.

## What the simulator found

Every other million seeds recover locally. In 6,000 of them, 5,675 local recoveries began (3,271 spread
over several workers) and 3,291 ended; 331 overflowed, 265 met a new leader, and 1,769 another failure.

- A guest's last patch shares a position with its last block, so its tick went backwards, and frames
  held for that block were never let in.
- Totals reached an heir before the leader had told it that it was one, and were dropped.
- A move that waited for a replay waited for ever if the replay waited for machines.
- Two hangs that had nothing to do with it, which the new seeds happened to reach. A link that broke to a
  member who had left stayed broken for a new member at the same address. And a driver that died between
  its node's hello and a new leader's welcome was never started again.

On real processes, all 33 fault scenarios pass with the option. Their jobs are patched all the time, so
most losses there roll back: of 27 recoveries in a run of the soak made for it, 9 were local.

**The heir is waited for.** At first a node had 700 ms to restart its worker, as for a rollback. On two busy cores
a test then rolled back for want of an heir. With no spare or idle worker, the leader now waits up to 3 s while that
node is connected: a rollback can cost a minute. `with_no_spare_it_waits_*` fails without that.

**Not built:** replaying through moves, which needs moved partitions in the log; logs on disk; an early
checkpoint when a log fills.

## Why it was deleted

Longer intervals between checkpoints make a replay dearer, so we looked again at real size: 20 partitions of 119 MiB,
or 2.4 GiB, on each worker. The choice was between making it the default and deleting it.

- **It saved 25 to 50% of the replay,** and nothing of the time to notice a loss and read the checkpoint.
- **It does not fit where it would matter.** The log grows by 20 to 33 MiB/s on each worker. Projected, that is 1.2 to 2 GB at a
  limit of 60 s on lost work, and 4 to 6.6 GB at 200 s. Without it, a worker already peaks at 2.08 times its state (real, on separate
  machines), and the limit is 2.2.
- **It would seldom be used.** It gives way to a rollback whenever a lost partition has moved since the checkpoint. With an
  active balancer, that is the usual case.
- **There is little to gain.** With 1,200 machines that each fail once a month, and a limit of 60 s, replays take about 1.9% of the
  job (projected). So the gain is under one point.

It was also the only thing that a leader told workers and its successor could not carry on. The simulator's seeds for it
still lose lone workers on top of their storms, and now roll back. So do the soak and the scenarios that were not about its own steps.
