# Halos between machines: hiding latency, and paying for packets

This was the first attempt. [giving-way.md](giving-way.md) is the second, and overturns some of it.

**Problem.** The first run on separate machines (8 workers x 8 cores, 20 partitions each, 2 ms tasks)
gave efficiency 0.85-0.87 on the ring and 0.60-0.67 on the ocean. On one host the ring gives 0.98.

**What the machines are like.** They are virtual, and their traffic passes through tunnels that run
on their own cores. Idle, a round trip takes 1.2-1.5 ms; under the job, 2-8 ms. The tunnels and the
kernel used about 0.65 of a core for 3,600 packets a second, or some 180 us a packet. Other tenants
take 0-19% of a machine's CPU, in bursts. The same command gave 0.87 and, minutes later, 0.71. So
every figure here is real but noisy, and only differences that repeated were believed.

**The bound that no scheduler beats.** Two neighbours on different machines wait for each other at
every stage, so a stage takes at least the mean of their task times plus the one-way latency. On the
ring that leaves 3 ms for latency. Between two of the ocean's 4 ms partitions it leaves 1 ms, which is
less than these machines need. Only splitting a task into edge and interior would move the bound, and
that changes what a kernel is.

**Options,** all behind settings in commit 0deb528. Ring 16x10, efficiency of each run, in three
batches a few minutes apart. Compare within a column.

| Option | Batch 1 | Batch 2 | Batch 3 |
|---|---|---|---|
| Flush after every task; threads left to the system | 0.705 | 0.840, 0.850 | |
| `SCHED_IDLE` threads (0.708, against 0.852 just before) | | | |
| Pinned | 0.777 | | |
| Nice 5, not pinned | 0.785 | | |
| Pinned, `SCHED_IDLE` | 0.836 | | |
| Pinned, nice 19 | 0.872 | 0.837, 0.842 | |
| Pinned, nice 10 | | 0.846, 0.853 | |
| Idle cores spin for 3 ms (in batch 2: pinned, nice 19, delayed acknowledgements) | 0.772 | 0.817, 0.837 | |
| Hold every link for 0.5, 1 or 2 ms | 0.770; 0.588; 0.575 | | |
| Pinned, nice 19, delayed TCP acknowledgements | | 0.859, 0.843 | |
| ...and tasks for one peer run together | | 0.868, 0.738 | |
| ...and a link held up to 0.3 ms, only for a running task that feeds it | | 0.873, 0.834 | |
| ...up to 0.7 ms | | 0.885, 0.885 | |
| Tasks for one peer together, held up to 0.7 or 1.2 ms, not pinned | | | 0.816, 0.889; 0.798, 0.864 |
| The same, pinned, nice 10 | | | 0.897, 0.902; 0.815, 0.910 |
| The same, up to 2 ms | | | 0.794, 0.899 |

**Chosen.**

- *Merge only with known company.* A link is held only while a running task that will feed it is
  expected to end in time, judging by that kernel's last run in that partition. It cut TCP segments by a
  third (16,000 to 11,000 in a sample of about a second) and gained about four points.
- *The allowance is a third of the partition's slack,* which is how long it can wait before it holds the
  worker up. That is 1 ms on the ring, and a third of that for the ocean's hot partitions, with no setting.
- *Tasks with little slack go first, then those for one peer together.*
- *Pin and lower the priority of cores when the workers fill the machine.* It made no difference in the
  quiet batch and a large one in the noisy batches, and it never lost.

**What failed, and wrong guesses.**

- Holding links for a fixed time, as Nagle's rule or a batching timer would, halves the packets and
  loses up to twelve points. It delays halos that nothing is going to join.
- `SCHED_IDLE` should have let the tunnels run at once. Without pinning it was much worse, probably
  because a CPU that runs only such threads looks idle, and so is given a second one.
- Delayed acknowledgements changed neither the segment count nor the efficiency.
- A fixed 50 us allowance made very short tasks slower (`small-tasks.md`), so cores now share it.
- Checkpoints slowed the job by a third while they ran, and we blamed the virtual disk for stalling
  the network. A probe showed no effect of 96 MB/s of direct writes on round trips. Bursts of 256 KiB at
  64 MB/s raised the 90th percentile from 2.4 to 3.2 ms on one pair of machines and not on another; bursts
  of 56 KiB at 32 MB/s did not on either. So checkpoints now go out that way. One checkpoint of 16 MiB
  partitions cost about 1.5 s before and about 1.3 s after, which is within the noise: most of it is
  the tunnels' CPU for 640 MiB each way, whatever the pace.

**Later.** One TCP connection now serves both directions (`halo-transport.md`). For several workers on
a machine, see `crowded-machines.md`.
