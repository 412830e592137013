# Millions of real tasks a second: several tasks in one turn at the lock

## The problem

A ring of 24,000 partitions with 65 µs tasks reached 4.0 million tasks a second on 56 machines, at an efficiency of 0.58. The target is 4.8 million at 0.70.
We expected packets to be the cause, since each costs about 180 µs of CPU between these machines.

**That guess was wrong.** Eight calm machines with the same 430 partitions each gave only 0.71. Sending a third fewer packets changed nothing, and neither did [cheaper records](four-copies.md).
A profile of one machine showed where its CPUs went:

| | Share |
|---|---|
| The spinning kernel, which overshoots, with time that the host stole | 77% |
| Holding the engine's lock: 4 µs a task, nearly all cache misses | 4.5% |
| Waiting for that lock | 4% |
| The tunnels that carry packets | 4% |
| Idle | 3.5% |
| Cutting and reading halos | 2.5% |
| The mesh | under 0.5% |

Each turn at the lock fetches the queue, the tape and the pool from the core that had them last. The search for a partition that last ran on the same core made that worse, since it
takes up to eight tasks off a heap of 400 and puts seven back.

## The options

Real, with two workers of eight cores and 870 partitions on one quiet host. The figures are efficiencies.

| | 65 µs | 20 µs |
|---|---|---|
| One task a turn | 0.785, 0.797 | 0.47 |
| ...polling the network after every task, rather than less often under a backlog | 0.810, 0.802 | 0.48 |
| No search for the same core under a backlog | 0.819, 0.823 | 0.49 |
| Several tasks a turn, each with the search | 0.826, 0.829 | 0.51 |
| Several tasks a turn, with no search | 0.847, 0.846 | 0.61 |

Polling less gained nothing, and was removed. The chosen rule searches only for a batch's first task (`crates/worker/src/runtime/batch.rs`). A batch has at most eight tasks and 400 µs,
and grows only while every core would have twice as many left. Tasks of over 200 µs are never batched, so the ocean is not affected. In three alternating runs on another guest,
efficiency rose from 0.779, 0.775 and 0.774 in 46e52b2 to 0.825, 0.830 and 0.833. With 20 µs tasks it rose from 0.42-0.49 to 0.57-0.59.
On a third guest, switching batches off in the final code took 0.81-0.83 down to 0.77-0.78, and batches twice as large gained nothing.

## Two traps

- The engine counts every task of a batch as running. When one was stuck, the leader blamed an innocent partition, and took the others for a sign that the
  kernel was merely slow, so it waited 300 s. A probe's reply now lists only the task that each core is in.
- A task's forecast is known only once it has been taken. One that turns out to be long leads the next batch, so that it delays no short task's halos.

## What is left

From 8 machines to 56, efficiency fell from 0.71 to 0.58 with the same work on each. We infer that the slowest machine set the pace, which only moving partitions can help.
Batching has not been timed on separate machines here. [The performance page](../docs/performance.md) has the figures for the whole cluster.
