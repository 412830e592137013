# Choose a placement by simulating it

**Problem.** The main job's goodput on one host was 0.85, against a target of 0.90. Its account blamed 8 points on [waiting for halos](after-the-engine.md), although they crossed only the loopback device.

```sh
stencil bench ocean --grid 10x10 --steps 600 --seed 77 --state-mib 16 --checkpoint-every 5 --machines 7 --cores 4
```

## The roofline

The job has 70 partitions on 28 cores, and four stages a step. Tasks take 1 to 4 ms, and a stage's work is 5 ms for each core. With free messages, the longest chain of tasks takes 9.7 s and the work takes 12.06 s.
So the cores are the limit, and the critical path is not. But eight partitions have tasks of 4 ms, and can wait only 1 ms a stage before they set the pace.

A throwaway model ran these very costs task by task, with 0.1 ms for a halo and 2% of overhead in each task. Well-mixed, even placements kept the cores 0.97 to 0.98 busy on five seeds (**projected**).
Filling the fields and twelve steps before the first patch cost at least 1.5 points, which leaves **about 0.96** with free checkpoints and moves.

## Where the time went

Between checkpoints a step took 22.9 ms in every run, for 20.1 ms of work. A trace showed loads within 2% of the mean. But one worker had six partitions, with tasks of 4.0, 4.0, 4.0, 3.4, 2.4 and 2.2 ms.
Whenever a short task took a core, a long one waited, and then so did its neighbours on other workers. With that placement the model gave 0.90 **even with free messages**. What the account calls network was a queue for cores.

## Options

**Projected** by the model in `crates/balancer/tests`: the world `small+globe` on seven workers, kept compact, for 600 steps. Each figure is the mean of 60 seeds, and efficiency is that of the second half.
The rivals are behind variables in the commit "Simulate the lead only where workers give it" and its parents.

| Change, by itself | Goodput | Efficiency | Moves |
|---|---|---|---|
| None | 0.937 | 0.951 | 14 |
| A lead: a worker runs long partitions before short ones that are a launch behind | 0.937 | 0.951 | 14 |
| A price for long partitions on over three quarters of a worker's cores (with the lead) | 0.933 | 0.948 | 15 |
| Four times that price (with the lead) | 0.928 | 0.945 | 17 |
| A tolerance of 0.5% in place of 1.5% (with the lead) | 0.939 | 0.954 | 22 |
| **Refine with each price and tolerance, simulate all six, and keep the quickest** | 0.941 | 0.957 | 20 |
| **Trust estimates of speed less where workers have few partitions** | 0.942 | 0.954 | 13 |
| **Both of those** | **0.949** | **0.963** | 17 |

Most workers with four long partitions run well, and about one placement in ten with such a worker loses 4 points or more. It depends on which partitions are neighbours. So a fixed price loses as much to imbalance as it saves,
and only a simulation tells the cases apart. The second change is needed because a share of ten partitions can be all of one hot region, which then looks like a slow machine.

**Real,** on a quiet virtual host of 32 AMD EPYC cores. Each figure is one run's goodput, with its median step in milliseconds. Each seed gave one digest throughout.

| | Seed 77 | Seed 1 |
|---|---|---|
| Before | 0.847 (22.95) | 0.819 (22.16), on cold memory |
| The lead | 0.848 (22.89) | 0.858 (22.24) |
| **Both chosen changes** | **0.908 (20.75)** | **0.880 (21.58)** |
| and the lead | 0.901 (20.91) | 0.859 (22.23) |
| and checkpoint threads under `SCHED_BATCH` | 0.904 (20.83) | 0.894 (20.83) |
| and those threads on the four spare CPUs | 0.912 (20.83) | |
| and cores pinned, with all other threads on the spare CPUs | 0.917 (20.91) | |
| and checkpoint threads under `SCHED_IDLE` | 0.923 (20.85) | |

Each row with "and" adds to the chosen row alone. The two chosen changes were not timed apart on the host.
**Seed 77 meets the target narrowly, and seed 1 misses it.** Seed 77 got a good placement in all six runs. Seed 1 got one in only one run of three, so the simulation can misjudge, or the first measurements mislead it.

`SCHED_IDLE` was not kept. Where tasks fill every CPU it would starve a save, and a process without privileges cannot undo it for an urgent one. Nor were the spare CPUs, since two clusters on one host would choose the same ones.
Both show that a save costs this job mainly by displacing tasks while other CPUs are idle.

## What remains

In the run of 0.908, which took 13.29 s, from the times at which commits reached the driver:

| | Seconds lost |
|---|---|
| Start, and filling the fields | 0.07 |
| Eleven uneven steps before the patch | 0.13 |
| Moving 16 partitions | 0.15 |
| 586 steps of 20.75 ms in place of 20.1 | 0.38 |
| Two checkpoints, each of which slows the job by a tenth for over 2 s; and the benchmark's own wait after its warm-up | 0.48, by subtraction |
| Fetching the answer | 0.02 |

Automatic tiles were not timed with the chosen changes. Two runs with rival planners gave 0.859 and 0.860, at 21.1 to 21.2 ms a step. They lose 0.21 s before the first commit, and about 0.1 s
near the steps at which kernels are [checked in parts](automatic-tiles.md). A check copies and hashes a whole field, of which this kernel touches little. We did not profile that, or change it.

## What failed

- **Wrong guess.** We expected the order of ready tasks to matter most. In the throwaway model none of over a dozen orders mended seed 77's placement. The lead mended one placement of seed 1, from 0.905 to 0.963, and gained nothing on the host.
- **Fitting a scattered job.** Refining the scattered placement at once gained a standing ocean 0.3 to 1.6 points, and cost moving loads up to 4.5. Simulating later patches of a scattered job cost a drifting ocean 1 point of efficiency.
  So only compact jobs are simulated. With tasks of 10 ms this ocean is still scattered, and in two seeds of three it then ran 18% out of balance for 70 steps (**emulated**).
- **A truer order in the simulation.** Breaking ties as a worker does, or taking the worse of two orders, gained 0.1 and 0.3 points in the model. Emulated runs on a busy host showed no gain.
  Both are in the commit "Try other orders of ready tasks in the simulated choice".
- The doubt about speeds has a price. With one machine in eight three times as slow, and ten partitions on each, goodput was 0.726 before, 0.758 with the simulation, and 0.745 with both (projected, 12 seeds, with the lead).
