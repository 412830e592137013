# Tasks that need no turn at the engine's lock

## The problem

Every task took the worker's one lock, to return its halos, walk its partition and get the next task. [Batches](task-rate.md) of eight had hidden that on eight cores.
On 30 cores a ring of 600 partitions ran about 0.2 million tasks a second however short they were, so tasks of 20 µs had an efficiency of 0.11.
A profile on eight cores, with empty tasks, had 49% of its samples at the lock and 2.5% in the kernel.

## The roofline

On the 32-core test machine a cache line passes between distant cores in 0.23 µs, a halo of 1 KiB in 0.55 µs, and an atomic add to a line that all 30 cores use takes 0.33 µs.
An atomic operation on a core's own line takes 7 ns. So what matters is not how many locks a task takes, but how many lines it shares.
A ring task with one halo from another core cannot take much less than 1 µs, and anything that all cores write to for each task limits the worker to a few million tasks a second.

## The options

Five engines were written in C, with no network, sleep or patches. These are their figures on 30 cores, over three runs.

| | An empty task in µs of core time, 5 partitions a core | The same, 48 a core | Efficiency at 100 µs, uneven, 2.5 a core |
|---|---|---|---|
| One lock, with nothing else under it | 40-43 | 25-26 | 0.90-0.93 |
| A fixed program for each core | 1.7-3.3 | 0.8-1.4 | 0.55-0.56 |
| Stamped slots that readers poll, with borrowing | 1.9-3.1 | 0.9-1.5 | 0.89-0.95 |
| **A counter for each partition, a queue for each core, with borrowing** | 2.2-2.8 | 0.9-1.4 | 0.82-0.95 |
| Open MPI | 1.9-2.9 | 0.6-0.7 | 0.51-0.55 |

The first plan was the polled slots, which had won by 0.5 µs a task on eight cores. On 30 the two cannot be told apart, and the counters were built instead, for these reasons.

- They need no unsafe code. A halo is a buffer that changes hands, under the lock of its reader's slot.
- The inbox stays as it was, so halos that overtake a patch, repeated frames, subsets and the checks of stamps need no second mechanism.
- A sender wakes its reader. A poller would have to search idle partitions and hubs with thousands of links, and could not tell when it may sleep.
- Two slots for every link and channel would hold more memory than a pool does.

## The design

- **Each core copies the tape.** It catches up when a version number changes. It has its own copy of each launch too, since a shared reference count is a line that all cores write.
- **Each partition has a slot with its own lock, and a home core.** Homes are compact blocks of the grid, so most halos stay in one cache.
- **Only some steps are counted.** A partition adds to a shared tally at the last step of an order, at a reduction, at a patch, and at every 32nd step.
  Its time and its load travel in the same line. The last one to pass takes the engine's lock, retires steps, unrolls and reports.
- **Terms of reductions stay with the core,** until the last partition has passed.
- **Short and long tasks are scheduled differently.** A core with short tasks looks only at its own queue until that is empty. After a task of 200 µs or more it takes the most urgent task of all
  queues, as the old engine did, and the partition then waits at the core that ran it. That keeps the order on which uneven jobs depend.
- **A partition that waits for a value or a step is listed at its home,** so the run wakes a core's partitions with one move, and the cores walk them side by side.
- **The atomics are in `signals.rs`:** the tally, and the rule by which cores sleep and wake. Loom checks both, and must catch each of three weakened orderings.

Batches, and the thread that broke them up when one task stalled, are gone.

## Results

Real, on a quiet machine of 32 cores, in three alternating runs of 71b87c37 and this engine as first written. All digests agreed. The first six rows have one worker of 30 cores and no cap.

| `stencil bench` | Before | After | Target |
|---|---|---|---|
| `ring --grid 30x20`, efficiency at 20 µs | 0.118-0.122 | 0.727-0.731 | 0.80 |
| The same at 5 µs | 0.031-0.032 | 0.396-0.397 | 0.50 |
| The same with empty tasks, in millions a second | 0.19-0.20 | 3.4-3.8, and 4.4-4.6 over 1,500 steps | 8 |
| `ring --grid 15x5` at 100 µs, which is 2.5 partitions a core | 0.57-0.61 | 0.85-0.86 | |
| `ocean --grid 12x10` at 30 µs | 0.15-0.17 | 0.38-0.41 | |
| The same at 300 µs | 0.876-0.888 | 0.891-0.901 | |
| `ring --grid 16x10` at 20 µs, on four workers of four cores | 0.589-0.598 | 0.590-0.595 | |
| Goodput of `ocean --grid 10x10 --state-mib 16 --checkpoint-every 5`, 200 steps on seven workers of four cores | 0.68, 0.83, 0.84 | 0.830-0.837 | |

**Borrowing gains little on an even job.** An idle core looked for a task to borrow every 1, 4, 16 or 100 µs. At 5 µs a task the efficiencies were 0.405-0.412, 0.397-0.400, 0.389-0.402 and 0.364-0.381.
Empty tasks ran at 3.8-4.4, 4.4-4.6, 4.2-4.4 and 4.0-4.1 million a second. So it is 4 µs.

## Why the targets were missed

We guessed that an empty task would take about 3 µs of a core. It takes 6.7, and one core alone already took 2 to 3 under the old engine. No lock stands out in the profile, which is flat.

| | Share |
|---|---|
| Handing halos to their readers | 20% |
| The benchmark's kernel | 12% |
| Copying halos | 7% |
| Walking, sorting and keeping halos | 12% |
| Counting steps | 4% |
| Taking a task, and catching up with the tape | 6% |
| Clocks, and the loop in which idle cores wait | 7% |

We infer that most of this is cache misses. A halo between cores costs two, since its buffer is written next by the core that read it.
At 20 µs, the time inside tasks beyond the declared 20 is 14% of all time, and the engine and waiting are 11%. The former includes the benchmark's own clock, which takes 0.6 µs to read.
Partitions and slots were then aligned to cache lines of their own. That change was not timed, and nor were the C kernels of `bench/mpi`.

Not tried: buffers that return to their sender, which is what the polled slots would give; routes and receive lists worked out once for each exchange; and delivering the network's halos without the engine's lock.
Those take it once for each poll. Four workers of four cores gained nothing; we infer that packets limit them, and not the lock.
