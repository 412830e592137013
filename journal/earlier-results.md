# Results of earlier versions

These are the figures that were published for commits 80b0278 (the first version) and 46e52b2, with how each was taken.
[The performance page](../docs/performance.md) has the current ones, and defines the labels. The worst run is in bold.
Raw files that newer ones have replaced are in commit 46e52b2, under `bench/results`.

## The main job at full size

**Real.** Shared virtual machines of 8 cores, 20 partitions of 119 MiB a worker, and spinning tasks of 2 ms. Every digest matches the reference; the ring's does not cover its deep state
(`full-size.jsonl` in 46e52b2, which names each run's commit). [The journal](full-size-checkpoints.md) has the method, the options and the misses.

    stencil bench ring --cluster DIR --grid 20x8 --steps 6000 --state-mib 119
    stencil bench ocean --cluster DIR --use-workers 24 --grid 33x21 --steps 5500 --state-mib 119 --spares 1

| Job | Goodput of every run (checkpoints saved) | Target |
|---|---|---|
| Ring, 8 workers, 18.6 GiB, a cap of 60 s | 0.713 (4), **0.533** (3), 0.620 (5) | 0.65: **met once** |
| The same on commit 80b0278, in turn | 0.471 (10), **0.328** (12), 0.502 (9) | 1.6 times these: **met once** |
| The same, with no cap and a checkpoint every 200 s | 0.879 (2), **0.799** (3), 0.878 (3) | Within 7% of the next row: **missed once**, by 2 points |
| The same, with no checkpoints | 0.84-0.91 in six runs (0) | |
| Ocean, 24 workers and a spare, 56.5 GiB, a cap of 60 s, one machine destroyed | 0.315 (5), 0.329 (8), **0.293** (4), 0.333 (4) | No rollback without a fault: met |

A checkpoint costs the ring 7.4-8.2 s in calm periods. Bare TCP and synced writes of the same bytes cost it 6.4 s. After a machine is destroyed, tasks run again in 6-10 s.

### Automatic tiles on 24 machines

**Real;** one run each of 1,000 steps, with 16 MiB a partition and no checkpoint saved, at commit 16f8abd (`machines-24.jsonl` in 46e52b2). Noise is about 5 points.

| Goodput | Commit 80b0278 | Commit 16f8abd |
|---|---|---|
| Ocean, fixed tiles | 0.568 | 0.549 |
| Ocean, automatic tiles | | 0.685 |
| Ring | 0.757 | 0.854 |

### Against the first version, on one quiet host

**Real;** the ocean on 3 workers of 8 cores, with 944 MiB of state, 2,000 steps and one checkpoint saved. The two commits took turns, and gave the same digest.
Goodput was **0.950**, 0.969 and 0.966 for 80b0278, and 0.961, **0.960** and 0.961 for 0222a15.

    stencil bench ocean --grid 12x7 --steps 2000 --state-mib 16 --machines 3 --cores 8 --checkpoint-every 20

## The main job, on separate machines

These figures are of the first version, with 16 MiB a partition.

**Real.** One worker of 8 cores on each virtual machine, three more machines for controllers, 20 partitions of 16 MiB
a worker, 2 ms tasks, and checkpoints, TLS and the balancer on. Runs have 2,000 steps, which hold one checkpoint or two.
Every digest matches the reference (`machines-56.jsonl` in 46e52b2).

    stencil bench WORKLOAD --cluster DIR --use-workers N      # each line of the raw results gives its workload

For the hand-written ring and the stolen CPU time, on each machine:

    cc -O2 -pthread bench/static_exchange.c -o static_exchange
    bench/static_exchange.sh ./static_exchange OWN_HOST 10000 8x7 HOST...   # all 56, in one order
    bench/steal.py log > steal-OWN_HOST.txt    # afterwards: bench/steal.py merge steal-*.txt > steal.csv

Those two scripts were written after the published runs, in place of the commands typed for them, and have run only on one host.

These machines are shared with other tenants, and their traffic passes through tunnels on their own cores. The median
machine lost 1-3% of its CPU, but whichever of the 56 was worst at the moment lost 7-30%, on average over a run (`machines-56-steal.csv` in 46e52b2). A
halo takes 1 ms at the median, and one in ten takes over 3. Of 60 machines we let three of the noisiest go after the first
run of each job, which flatters the later ones. The code is commit e22ed69 or d442c6d, which differ in
[how idle cores wait](giving-way.md#at-56-workers) and cannot be told apart here. We kept the first's way.

| Job | Every run | Target |
|---|---|---|
| Ring, 56 workers: goodput | 0.627, 0.633, 0.515, **0.477** | 0.93: **missed** |
| Ocean, 56 workers: goodput | 0.522, **0.428**, 0.542 | 0.88: **missed** |
| Ocean, 40,000 steps, with a machine destroyed and the leader killed: goodput | **0.545** | 0.80: **missed** |
| [Hand-written ring](../bench/static_exchange.c) on the same 56, with no state, TLS or checkpoints: efficiency ([raw](../bench/results/static-exchange.txt)) | 0.448, 0.473, **0.425** | Its barrier caps it at 0.833 |
| Ocean with [its stages split](../docs/benchmarks.md#ocean) so that halos overlap work, which is an easier job: goodput | 0.659, where the same seed next gave 0.542 | |

**Weak scaling** should lose under 3 points from 8 workers. It loses **about 25** on the ring. The three smaller sizes ran side by side,
on separate machines. These are efficiencies, since the first three rings queued for 8 s, which goodput counts.

| Workers | 8 | 16 | 32 | 56 |
|---|---|---|---|---|
| Ring | 0.842, 0.819 | 0.803, 0.759 | 0.524, 0.674 | 0.641, 0.633, 0.524, 0.471 |
| Ocean | 0.603 | 0.642 | 0.537 | 0.528, 0.432, 0.556 |

**Where the time went** on 56 workers, as shares of all core-time:

| Run | Declared work | Network | Imbalance | Tasks running long | Checkpoints, moves | Replay | Spare | Controller |
|---|---|---|---|---|---|---|---|---|
| Ring, best | 0.633 | 0.172 | 0.105 | 0.043 | 0.046 | 0 | 0 | 0.001 |
| Ring, worst | 0.478 | 0.368 | 0.089 | 0.031 | 0.034 | 0 | 0 | 0.001 |
| Ocean, worst | 0.428 | 0.367 | 0.114 | 0.037 | 0.053 | 0 | 0 | 0.001 |
| Ocean, 40,000 steps | 0.552 | 0.285 | 0.069 | 0.043 | 0.033 | 0.012 | 0.005 | under 0.001 |

The ring's tasks are equal, so its imbalance is stolen CPU, and so is much of its "network": a machine that stalls delays its
halos too. It goes at the pace of the worst machine, and more machines have a worse worst. The ocean is held back even when all are
calm, to about 0.65. Its hot partitions take 4 ms of a 5 ms stage, and then wait for the latest of several halos.
[The journal](giving-way.md) has the traces, and all that was tried.

### Against the baseline

**Real.** The same jobs on five such workers, which is all that could then be had, with one controller. [The baseline](baseline.md)
and commit 2b34294 took turns, with new seeds (`machines-5-baseline.jsonl` in 46e52b2).

| Goodput | Baseline | Now |
|---|---|---|
| Ocean | 0.563, **0.418**, 0.445 | 0.704, **0.654**, 0.745 |
| Ring | 0.619, 0.653, **0.520** | 0.820, 0.691, **0.616** |

The new code won every pair, by 4 to 30 points. The baseline's balancer patched 3 to 12 times a run, and the new one at most 3.
On eight other machines, three runs (`machines-8.jsonl` in 46e52b2) gave 0.80 for the ring, and 0.70 and 0.69 for the ocean.

### The whole run

The ocean for 40,000 steps on 56 workers and a spare: 180 million tasks on 18.9 GB, in 1,449 s. The digest matched.

    stencil bench ocean --cluster DIR --use-workers 56 --grid 50x32 --steps 40000 --state-mib 16 --seed 4101 --spares 1
    bench/plot.py timeline bench/results/long-run-events.jsonl.xz docs/images/long-run.svg

![The time of a step through the run](../docs/images/long-run.svg)

| | |
|---|---|
| A step: median, 99th percentile | 32.7 ms, 69.8 ms |
| A worker's machine was destroyed after 400 s | 17.2 s lost. The time was fixed beforehand, but was lucky: the worst would have cost about 60 s |
| The leader was killed after 800 s | 0.82 s without a commit, 0.1 s lost, and nothing rolled back |
| Checkpoints | 30 saved, each on three machines; at most 55.1 s of work unsaved |
| What a checkpoint cost | 2.1 s at the median and 3.4 at worst, every 48 s: **4.4%**, where the aim is 3% |
| The leader | 0.07 of a core; 14 messages and 7.7 kB an iteration |

On one host with `wait` kernels and 16 workers, the same run gave 0.795 (**emulated**; `long-run-one-host.jsonl` in 46e52b2).

### The whole shape

**Emulated:** 1,200 worker processes of 8 slots on 60 of those machines, 24,000 partitions with no ballast, 2 ms `wait` kernels and
real halos. Every digest matches. The target of 4.3 million tasks a second is **missed**: the best run gave 3.25, and the worst 1.77.

    stencil bench ring --cluster DIR --grid 200x120 --kernel wait --steps 750 --checkpoint-every 8 --name shape
    stencil move shape --count 300 --cluster DIR      # after 6 s

| Run | Million tasks a second | Leader's cores | Iteration p50, p99, worst, ms | Lost to moving 300 | To losing a machine | Steal on the worst machine |
|---|---|---|---|---|---|---|
| No faults | 2.24 | 0.16 | 43, 62, 62 | | | 35% |
| The same, with spinning processes to keep the CPUs awake | 2.55 | 0.20 | 37, 50, 50 | | | 12% |
| A move, and a power loss | **1.77** | 0.19 | 48, 718, 718 | 0.45 s | 5.1 s | 27% |
| The same | 2.14 | 0.19 | 36, 46, 1,266 | 0.23 s | **6.2 s** | 26% |
| A move; the job ended before its machine was lost | 3.25 | 0.20 | 29, 38, 38 | -0.15 s | | 29% |

The scheduler is not the limit: workers lacked a grant for at most 0.6% of the time, and the leader exchanged 120 to 190 messages an
iteration with all 1,200. The limit is that sleeping tasks wake late on the worst machine. Threads that only sleep, with no Stencil,
[get 0.70 to 0.95 there](crowded-machines.md), and the target needs 0.90 on all 60 at once.

### Recovery

**Real.** The ocean on 7 such workers and a spare, with a node and its worker killed about 18 s after a checkpoint began,
lost 19.4, **22.1** and 19.5 s (`recovery-8-machines.jsonl` in 46e52b2).

### A solver loop

**Real;** conjugate gradients on eight such workers (`python_solver_loop_machines.jsonl` in 46e52b2):
19.4, 13.1 and 11.4 ms a round on the workers, against 48.7, 30.6 and 27.8 through the driver. That is
2.5x, **2.3x** and 2.4x faster; the target is 2x. MPI could not be launched across these machines.

## One quiet host

A 32-core AMD EPYC virtual machine that ran nothing else, at commit `b7a65ff`, with TLS on. Every digest
matches the reference run.

### What checkpoints cost (real)

The ocean on 3 workers of 8 cores: 59 partitions of 16 MiB, 2 ms spin, 2,900 steps. The three stores share one disk.
The default interval came to 41 s, so each run holds one whole checkpoint, and its cost is the extra time over 41 s.

```sh
stencil bench ocean --machines 3 --cores 8 --grid 12x7 --steps 2900 --state-mib 16 --seed 1   # and with --checkpoint-every 100000
```

| Seed | Goodput with | Without | Efficiency with | Without | Extra time | Of an interval (aim: under 3%) |
|---|---|---|---|---|---|---|
| 1 | 0.949 | 0.964 | 0.959 | 0.966 | 0.92 s | **2.2%** |
| 2 | 0.953 | 0.954 | 0.959 | 0.960 | 0.03 s | 0.1% |
| 3 | 0.963 | 0.961 | 0.969 | 0.965 | -0.15 s | -0.4% |

The mean is 0.6%, which three pairs cannot tell from zero. Of the first pair's 0.92 s, 0.54 s came outside the timed
steps, where there was no checkpoint. The 8 cores that had no worker were free to help with the saving; a full
machine has none. With checkpoints, the core-time went as follows (`checkpoint-cost.jsonl` in 46e52b2).

| Seed | Declared | Tasks, beyond that | Imbalance | Network | Checkpoints and moves | Control |
|---|---|---|---|---|---|---|
| 1 | 94.9% | 2.2% | 1.3% | 1.2% | 0.32% | 0.04% |
| 2 | 95.4% | 1.6% | 1.8% | 1.2% | 0.11% | 0.03% |
| 3 | 96.3% | 1.2% | 1.1% | 1.3% | 0.07% | 0.03% |

### The whole shape on one host (emulated)

    TMPDIR=/dev/shm stencil bench ring --machines 60 --workers 20 --cores 8 --grid 200x120 --kernel wait --steps 150 --checkpoint-every 15

This rehearses [the whole shape](#the-whole-shape) with no cluster, but 32 cores are full at 0.27 million tasks a second
(`shape-one-host.jsonl` in 46e52b2). It showed that first checkpoints failed on a saturated host, which is
[fixed](checkpoint-cost.md#on-a-saturated-host).

### What faults cost (real processes and faults, emulated cores)

From `bench/recovery.sh`, on four workers. These ran on a shared 32-core host at a load average of 7 to 17, not on the idle one
([raw](../bench/results/recovery.jsonl)). [The journal](fault-tests.md#what-faults-cost) has the busy host's runs.

| Fault | Aim | Three runs | Worst at a load of 140 to 380 |
|---|---|---|---|
| Killed worker of 84 MB, until all run tasks again | 1 s + data | 0.45, 0.78, 0.45 s | 4.4 s |
| Silent machine, the same | 5 s + data | 3.27, 3.34, 3.38 s | 7.1 s |
| Killed leader: longest time without a commit | 2 s | 0.86, 0.59, 0.63 s | **2.05 s** |
| Silent leader | 2 s | 0.70, 0.70, 0.70 s | 1.6 s |
| Rollbacks at those failovers | 0 | 0 | 0 |

### Failover at 1,200 workers (emulated)

    bench/failover.py --steps 240

1,200 real worker processes and 60 nodes, on a host that ran nothing else, at commit c6beba0. Each worker has one partition of 50 ms
`wait` tasks, since 2 ms ones would fill the host. Every digest matches ([raw](../bench/results/failover-1200.jsonl)).

| Seconds from the fault | To a new leader | To its first commit (aim: 2) | Rollbacks |
|---|---|---|---|
| Killed leader | 0.72, 0.56, 0.68 | **1.40**, 1.19, 1.28 | 0 |
| Silent leader | 0.75, 0.70, 0.61 | **1.35**, 1.29, 1.27 | 0 |

## Small tasks, on one host

**Real.** A quiet 32-core AMD EPYC guest, with 16 cores for tasks and 4 for everything else; TLS on. Every
run's digest matched the reference. METG is the task length at which efficiency falls to 50%. Cells give
every run, in order. Stencil and MPI over TCP ran alternately on one guest.
The code is commit 5f297ee without d442c6d, which concerns only pinned cores; these were not pinned.
[Raw results](../bench/results/small-tasks.jsonl) and earlier ones (`small-tasks-earlier.jsonl` in 46e52b2); [what was tried](small-tasks.md).
That commit had two rules for the loopback, which have since been removed. [Later runs](one-policy.md#on-one-host) show what that changed.

    taskset -c 0-19 bench/small_tasks.py target/release/stencil --rival NAME 'COMMAND {grid} {task_us} {steps}'
    bench/plot.py small-tasks bench/results/small-tasks.jsonl docs/images/small-tasks.svg

![Efficiency by task length, worst runs](../docs/images/small-tasks.svg)

| Ring 8x5 | METG, µs | Shortest task that keeps 0.90, µs | Efficiency at 2 ms | Empty tasks/s |
|---|---|---|---|---|
| **Stencil, 2 workers x 8 cores** | **20.1**, 19.8, 18.9 | **153**, 137, 147 | **0.988**, 0.990, 0.990 | **421k**, 459k, 429k |
| MPI over TCP | 49.9, 42.0, 42.4 | none | 0.813, 0.817, 0.819 | 385k, 435k, 526k |
| MPI over shared memory (this and the next two: earlier, on other guests of the same kind) | 6.8 | none | 0.829 | 4,306k |
| Ray Compiled Graphs, fused by hand | 325 | none | 0.744 | 61k |
| Dask | 11,888 | none up to 18 ms | 0.114 | 1.1k |

The target, MPI over TCP, is met; a spot check on another guest put MPI's at about 31 µs. The aim, MPI over
shared memory, is missed by a factor of three: at 20 µs the cores queue for the engine's lock, and halos
between the workers still cross a socket. On this shape, one rank a core cannot pass 0.833, which favours
Stencil. The next table removes that advantage.

| Ring 8x6 | METG, µs | Shortest task that keeps 0.90, µs | Efficiency at 2 ms |
|---|---|---|---|
| **Stencil, 16 workers x 1 core** | **31.8**, 31.4, 28.8 | **392**, 288, 316 | **0.973**, 0.982, 0.978 |
| MPI over TCP | 34.3, 32.9, 35.6 | 340, 295, 350 | 0.978, 0.983, 0.978 |

METG is level with MPI's: 0.81x to 0.95x here, and up to 1.07x on another guest (target: 2x). At 2 ms these runs
are behind by 0.5%, 0.2% and nothing, but they are among the best. Over all 15 runs of the same policy, on three
guests, the median is 0.6% and the worst 1.35%, so **four of the 15 miss the target of 1%**.
An earlier profile at 2 ms shows 0.8% in sending, 0.5% in receiving and about 0.6% waiting; about 0.2% more is the
two commits that begin and end a timed run. These figures rely on sending one packet to each peer at each
stage, which one-core workers then did only over the loopback; before that they reached 0.94-0.96.

**The default ring** (`ring-8x5.jsonl` in 46e52b2; target: 0.97):

    stencil bench ring --grid 8x5 --steps 100 --task-us 2000 --machines 2 --workers 1 --cores 8 --json

gave 0.986, 0.988 and **0.981**. Starting and ending cost about 10 ms, so with only 20 steps an earlier commit gave
0.962, 0.961 and 0.964.

**What the tuning for separate machines cost here.** The first two columns ran alternately on one guest. Sharing one
connection made the shortest tasks [much slower](small-tasks.md#one-socket-for-many-cores), which is fixed
on one host only.

| | Before (0ed5a3d) | After (d0159d1) | Fixed (5f297ee) |
|---|---|---|---|
| 2 x 8 cores: METG, µs | **24.8**, 17.8, 21.7 | **39.6**, 32.4, 31.5 | **20.1**, 19.8, 18.9 |
| The default ring | **0.980**, 0.985, 0.983 | 0.985, **0.983**, 0.985 | 0.986, 0.988, **0.981** |
| 16 x 1 core, at 2 ms | 0.955, 0.970, **0.954** | 0.974, **0.967**, 0.971 | **0.973**, 0.982, 0.978 |
| Ocean on 3 x 8 cores with checkpoints: goodput (`ocean-one-host.jsonl` in 46e52b2) | **0.948**, 0.959, 0.964 | 0.963, **0.960**, 0.966 | **0.950**, 0.965, 0.965 |

**The audit's fixes** cost nothing that three runs can show. The two commits took turns on one guest, and every digest matches
(raw, with the commands (`after-the-audit.jsonl` in 46e52b2)).

| | Before (6421360) | After (83dcb75) |
|---|---|---|
| The default ring: efficiency | 0.987, **0.985**, 0.986 | **0.986**, 0.989, 0.988 |
| The same with 50 µs tasks | 0.761, 0.748, **0.741** | **0.744**, 0.761, 0.763 |
| Ocean on 3 x 8 cores with checkpoints: goodput | **0.949**, 0.970, 0.972 | 0.960, 0.964, **0.959** |

Nor does the [replica confirmation](roll-call.md), which came later. With new seeds, 83dcb75 then gave **0.955**, 0.966 and 0.967 on the ocean,
and 8dc1902 gave **0.962**, 0.968 and 0.968.

## The controller's headroom

**Emulated:** three real controllers with their logs on disk, and TLS connections from stand-in workers that
finish at once. The same kind of guest; commit d0159d1. [Raw results](../bench/results/control.jsonl).

    bench/control.sh target/release/stencil

| Workers | Iterations/s | Target | Leader's cores, flat out | Messages an iteration |
|---|---|---|---|---|
| 12,000 | 339, **224**, 330 | 50 | 1.1 | 352-375 |
| 1,200 | 2,941, **2,180**, 2,963 | 500 | 1.1-1.3 | 100-101 |

Commit 0ed5a3d, run alternately with it, gave 319, 350 and 310, and 2,769, 3,126 and 2,575. The worst run of an earlier commit, on another guest, was 208.
On a heavily loaded host, 12,000 workers gave 81, 30 and 103.

## Python, on one host

**Real,** on the same kind of guest, unpinned, three runs each. The scripts are in `bench/python`, and the
raw results in `bench/results/python-*.jsonl`.

| Figure | Runs | Target |
|---|---|---|
| Ring at 2 ms, Python driver and C kernel over Rust (`ring.py`) | 1.000, 0.998, **0.996** | 0.98 |
| Four-launch iterations committed a second, 4 partitions (`driver_rate.py`) | 44,519, 42,034, **34,760** | 5,000 |
| The same with 240 partitions, launching over 4 | 26,579, 32,731, **23,430** | 5,000 |
| Overhead of an empty NumPy task, µs (`task_overhead.py`) | **16.7**, 12.7, 12.1 | 20 |
| ...of a 50 µs one | **15.7**, 13.9, 12.2 | 20 |
| ...of a 500 µs one | 69, **70**, 59 | 20: **missed** |
| A round of conjugate gradients on the workers, µs (`solver_loop.py`) | 572, 586, **621** | |
| ...through the driver | 3,770, 3,930, 3,908 (6.3-6.7x) | 2x, on separate machines |
| A round of one sum on the workers; `MPI_Allreduce` over TCP on 4 ranks, µs | 219, 229, **241**; 32, 30, 36 | |

After 100 µs a core's thread goes to sleep while it waits for its Python process, and waking it is the likely
cost of longer kernels. With 24,000 partitions on 6 cores, the run did not end within the 50 s allowed. On a
busy host the driver issued 48,677 iterations a second there, but only 667 were committed: every partition
walks past every launch, even one over a subset.

## Patches and balancing

### What a patch costs

`stencil bench patch` runs the production controllers and worker engines in one thread, encodes and decodes every message,
and counts CPU from the request to the commit, including the choice of moves. It leaves out sockets, TLS and the log's disk.
**Real**, on an otherwise idle 32-core virtual machine, six of these benchmarks at a time. Each cell is the best to the worst
of three runs, and a run is the median of nine patches ([raw](../bench/results/patch-cost.jsonl); `bench/patch_cost.py`).

| | 24,000 partitions, 1,200 workers | 240,000 on 12,000 |
|---|---|---|
| Move 1 | 0.09 to 0.14 ms | 0.09 to 0.15 ms |
| Move 30 | 0.63 to 0.72 ms | 0.68 to 0.71 ms |
| **Move 300**, three controllers | **5.1 to 8.2 ms**, 39 kB | **5.7 to 7.4 ms**, 41 kB |
| The same, run alone (`patch-allocator.txt` in 46e52b2) | 4.8 to 5.3 ms | 4.4 to 6.4 ms |
| Move 300, one controller | 4.3 to 6.1 ms | 4.4 to 5.0 ms |
| Move 300 from all over the job (`--scatter`) | 10.0 to 16.7 ms, 61 kB | 15.9 to 17.8 ms, 67 kB |
| Move 3,000 | 53 to 64 ms | 61 ms |
| Packing 300 one-word partitions, not counted above | 0.5 to 1.0 ms | 0.6 to 0.7 ms |
| Rebuild (in the runs that moved 300) | 112 to 144 ms | 1.2 to 1.5 s |
| Install (the same runs) | 137 to 177 ms | 1.3 to 3.6 s |

    bench/plot.py patch-cost bench/results/patch-cost.jsonl docs/images/patch-cost.svg

![CPU against partitions moved](../docs/images/patch-cost.svg)

| Aim | Result |
|---|---|
| 300 moves in under 5 ms | **Missed:** with 24,000 partitions, 5.3 ms at worst when run alone, and 8.2 beside others |
| Growth under 1.5x with ten times the job | Met for 300 moves: CPU 1.32x at worst, bytes 1.1x. Scattered moves grew 1.0 to 1.8x |
| Ten times cheaper than a rebuild | Met: 13 times at worst. Scattered moves, 12 times |
| Install in under 250 ms | Met in 17 of 18 runs; the worst took 254 ms |

`stencil move --count` picks neighbouring workers, so about 170 get a patch; scattered moves touch about 500. These figures are
for the `stencil` binary. The Python package has the same allocator.

### Moving large partitions

**Real** processes on one quiet host, with an **emulated** link of 150 MB/s: three workers of two cores, each with five partitions of
119 MiB, a memory-bound kernel and no checkpoints. When two busy workers exchange a partition, the job loses 1.39 to 1.65 s. When a worker
is drained to a spare, it loses 4.07 to 4.11 s. Both are the time that the bytes take to cross the link ([more](live-moves.md)).

### Many small moves

**Emulated** (`wait` tasks): 320 partitions on 16 workers, on a busy host ([raw](../bench/results/patch-live.jsonl); `bench/patch_live.py`).

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Iterations lost in moving 1.25% (aim: under 3) | -0.09 | 0.43 | 0.10 |
| An iteration, before and after 1,000 patches | 21.9, 21.4 ms | 21.4, 24.9 ms | 27.2, 21.5 ms |
| Controller bytes an iteration | 841, 854 | 839, 1,007 | 840, 855 |
| All workers' memory: before, after 30 patches, after 1,000 | 663, 716, 734 MiB | 667, 723, 745 MiB | 666, 729, 747 MiB |
| All controllers' memory, before and after | 146, 164 MiB | 152, 170 MiB | 170, 174 MiB |

Speed moved both ways with the host's load. Memory is **not quite what it was**: the workers' rose by up to 12%, which is 5 MiB each, and the controllers' by up to 13%.

### The balancer

**Emulated** (sleeping tasks): 8 workers of 8 slots and 160 partitions of 1 MiB, from `bench/python/uneven.py`. The six
workloads ran at once on a 32-core machine that ran nothing else, with the two versions in turn. Figures are goodput from the
first step to the last, for seeds 1, 2 and 3 (`uneven.txt` in 46e52b2). Every result matched NumPy's.

| Workload | 80b0278 | Now | Lost to imbalance now, at worst (aim: under 8%) |
|---|---|---|---|
| Even, for comparison | 0.943, 0.948, 0.927 | 0.947, 0.921, 0.941 | 0.2% |
| Hot regions that move | 0.759, 0.716, 0.740 | 0.896, 0.845, 0.890 | 4.9% |
| An edge toggled every 7 steps | 0.615, 0.717, 0.676 | 0.903, 0.878, 0.887 | 4.7% |
| Costly hubs | 0.861, 0.878, 0.845 | 0.883, **0.825**, 0.866 | 1.6% |
| Coupled components | 0.518, 0.524, 0.508 | 0.773, 0.708, 0.751 | 0.3% |
| A worker slowed threefold for 10 s | 0.795, 0.793, 0.785 | 0.871, 0.841, 0.867 | 1.0% |
| The ocean (**real**: spinning, 3 workers of 8 cores, 16 MiB) | 0.953, 0.955, 0.954 | 0.960, 0.951, 0.964 | 1.1% |

The last column is the controller's account, which averages over a second and so misses briefer imbalance. The gap to
the even job is a stricter measure: 4 to 8 points, but 6 to 10 for hubs, which have no gain over 80b0278, and 17 to 21 for
the coupled job, whose workers have 12 and then 8 partitions for 8 cores between reductions.
`bench/balance.py` runs the ocean with drifting hot spots or a slow worker. See [placement and balancing](../docs/balancing.md).

## Projection to 1,200 workers and 3 TB

**Projected.** Efficiency comes from a task-by-task model that used the placement and balancer of commit 80b0278, and draws each halo's delay
from a trace of eight machines. [The journal](projection.md) says what it leaves out.

    git checkout 80b0278 && cargo test --release -p stencil-placement projection -- --ignored --nocapture

The traced delays include some waiting that the model adds again, so it is given as a range: all of each delay, or three quarters.
It has no checkpoints or slow spells, so it is checked against each run's *median* step.

| Workers | Ring: model | Measured | Ocean: model | Measured |
|---|---|---|---|---|
| 8 | 0.87-0.93 | 0.83-0.90 | 0.69-0.79 | 0.64-0.72 |
| 16 | 0.86-0.91 | 0.82-0.88 | 0.59-0.68 | 0.66 |
| 32 | 0.84-0.90 | 0.56-0.76 | 0.58-0.66 | 0.56 |
| 56 | 0.81-0.91 | 0.49-0.69 | 0.53-0.64 | 0.46-0.61 |
| 1,200 | 0.80-0.90 | 0.42-0.69, emulated | 0.52-0.60 | |
| 1,200, with a tenth of the delays | 0.955 | | 0.87 | |

The model is within 8 points of every ocean run, and 5 of the ring on 8 and 16 workers. **It fails for the ring from 32 workers up,**
where some machine was always in a slow spell. So the last row holds only for machines that nobody shares, and its network is an
assumption: 10 Gbit/s, and 0.1 ms for the median halo. For an ocean on 8 workers it gives 0.94; three workers on one quiet host gave 0.959.

    goodput = efficiency x (1 - checkpoints) x run / (run + detect + restore + replay)

| Term | Value | From |
|---|---|---|
| Checkpoints | 4-7% | 4.4-7.3 CPU seconds [a GiB](checkpoint-io.md), for 2.5 GB every 30 s on 8 cores |
| Detect, restore, replay | 3 + 7 + 35 s | One silent machine; 2.5 GB from a disk of 360 MB/s; half an interval and the time to save |
| The controller | A third of one core | 0.2 of a core at 1,200 workers and 34 iterations a second, above |

For the ocean on 1,200 x 8 cores with 3 TB, that gives a goodput of **about 0.79 on dedicated machines**, and 0.5 or less on
machines like ours, against an aim of 0.90. Fed the long run's own median step, checkpoints, spare and outage, the formula gives 0.57,
where 0.545 was measured.

## The scoreboard before cores could rest

These **real** runs are of builds between 46e52b2 and a979f36, which holds their raw results. "Now" in the tables means the build that each names.

Goodput of the ocean, with 20 partitions of 16 MiB a worker, 1,200 steps and a checkpoint every 20 s. On 56 workers, every digest matches the reference run's.

| | 80b0278 | Now | Ratio of each pair | Target |
|---|---|---|---|---|
| Fixed tiles, 56 workers (e51909f) | 0.432, 0.415, 0.447 | 0.491, 0.348 | 1.14, 0.84 | 0.60, and 1.15 times: **missed** |
| Automatic tiles, against 80b0278's fixed ones | | 0.476, 0.496 | 1.10, 1.20 | 0.72, and 1.4 times: **missed** |
| Fixed tiles, 16 calm machines (while the balancer was written) | 0.606, 0.563, 0.590 | 0.625, 0.597, 0.618 | 1.03, 1.06, 1.05 | |
| Fixed tiles, 16 noisy machines (656e8f6) | 0.439, 0.512, 0.519 | 0.384, 0.453, 0.338 | 0.87, 0.88, 0.65 | |

Our time on the 56 machines ran out during the third pair, so the new version has two runs there. **On 16 noisy machines it lost all three pairs.** In the last two the balancer undid a good patch.
Commit e51909f is meant to prevent that, but that row has not been run again, and the first loss has no such cause.
[The journal](refining-balancer.md#on-56-machines) has two earlier pairs on 56, with ratios of 1.6 and 0.88.

On 56 workers with fixed tiles, 28 to 30% of core time went in waiting for halos, 7 to 21% in imbalance, and 10 to 12% in saves and moves. The account of 80b0278 gives that last share as 3 to 6%.
So saves and moves may have become dearer at this size. The two versions keep their accounts differently, and we have not told the two explanations apart.

A ring of about 24,000 partitions with 65 µs tasks ran **4.3 million tasks a second** on 56 workers, with the leader at 0.11 cores. The target is 4.8 million.
That is one run of an earlier build, on other machines. Its digest was not checked, and it came before cores took short tasks in batches.

The ocean on 24 workers, with 56.5 GiB of state, 7,500 steps, and at most 60 s of work unsaved. Every run saved four checkpoints. "Now" is commit 57e63b4.

| | Goodput | Share of time lost to saves and moves | Target |
|---|---|---|---|
| 46e52b2, one run | 0.375 | 0.34 | |
| Now | 0.442, 0.457, 0.412 | 0.24, 0.24, 0.25 | 0.52: **missed** |

The job pauses for each save. The longest pause of each run was 22, 22 and 29 s, where it was 36.5 ([why](striped-checkpoints.md)). The two runs of the first seed gave the same digest, and the other two match the reference run.

Milliseconds a step on 16 workers, after the warm-up, at commit 57e63b4. Each set ran on its own cluster, and all runs of one workload gave the same digest.

| | 80b0278 | Now | Now, with no balancer | Target |
|---|---|---|---|---|
| Fixed tiles, first set | 22.2, 20.1, 23.2 | 20.1, 22.0, 20.2 | 19.9, 21.4, 18.9 | 0.85 of 80b0278: **missed**, at 0.83 to 1.10 |
| Fixed tiles, second set | 21.5, 23.5, 22.9 | 19.4, 19.4, 19.1 | 18.8, 19.6, 19.9 | Within 2% of no balancer: **missed**, by up to 7% |
| Automatic tiles | | 18.2, 16.4, 18.3 | 19.0, 18.2, 19.1 | |
| 2.4 GiB a worker | | 85.6, 76.1, 76.4 | 97.2, 86.9, 91.3 | 1.4 times as fast as no balancer: **missed**, at 1.14 to 1.20 |

On fixed tiles the gain over 80b0278 does not come from the balancer's moves. At full size those moves stall the job for 8 to 17 s, which these runs of 1,200 steps, 800 of them warm-up, did not always win back:
with the warm-up, steps took 93, 85 and 90 ms, against 100, 84 and 89 with no balancer.

## What checking inputs cost

These runs are from before [the engine without a lock](engine-without-a-lock.md).

**Real.** Milliseconds a step for [the C kernels that we compare with MPI](../docs/benchmarks.md#real-kernels-against-mpi), on one worker of eight cores. The builds took turns, and gave MPI's digests. [The journal](input-guard.md) has more.

| Case | No check | Read-only memory | Ratio of medians | Hashing every task |
|---|---|---|---|---|
| `0.1ms` | 0.235, 0.266, 0.304 | 0.267, 0.251, 0.382 | 1.00 | 0.378, 0.366, 0.503 |
| `7ms` | 11.7, 13.1, 11.8 | 11.7, 14.1, 13.3 | 1.12 | 18.9, 20.8, 23.6 |
| `land` | 8.49, 7.67, 7.44 | 7.84, 9.96, 8.31 | 1.08 | 9.67, 9.74, 10.37 |
| `solver` | 0.290, 0.323, 0.360 | 0.314, 0.375, 0.324 | 1.00 | 0.456, 0.560, 0.682 |
| `stages` | 58.1, 65.6, 70.3 | 60.1, 69.1, 76.1 | 1.05 | 122, 123, 136 |

## C kernels against MPI, under f713791

This section and the next are from before workers guarded every native task's inputs, which [makes these C kernels take up to 1.12 times as long](#what-checking-inputs-cost).

**Real.** Stencil's time over Open MPI's for [the same C kernels](../docs/benchmarks.md#real-kernels-against-mpi), on eight CPUs that Stencil's controllers and driver share, so under 1 is faster than MPI.
One worker of eight cores is compared with shared memory, and four workers of two with TCP. The script fails unless the bits are MPI's.
The columns of f713791 are the last 51 lines of [the raw results](../bench/results/mpi.jsonl), in which Stencil and MPI took turns on a quiet host. They cover two builds: f713791 with its buffers not staggered, and for `land`, `stages` and `stages-fine` on four workers, that with the fix of e411d80. Its `7ms`, `land` and `stages` cases ran half their usual steps.
Those of eca1007 are that commit or a slightly earlier build, on other guests of the same kind.

| Case | 1 x 8: eca1007 | 1 x 8: f713791 | 4 x 2: eca1007 | 4 x 2: f713791 | Target |
|---|---|---|---|---|---|
| `0.1ms` | 1.38, 1.73, 1.42 | 1.42, 1.17, 1.42 | 1.17, 1.26, 1.35 | 1.42, 1.59, 1.16 | 1.35: **missed** in four runs of six |
| `0.4ms` | 1.36, 1.79, 1.88 | 1.33, 1.10, 1.57 | 0.89, 1.45, 1.52 | 1.24, 1.40, 1.30 | 1.15 and 1.05: **missed** in five |
| `7ms` | 0.82, 1.05, 1.10 | 1.13, 0.90, 0.96 | 1.16, 1.00, 1.11 | 0.93, 1.07, 1.08 | 1.15: met. 1.05: **missed** in two of three |
| `land` | 0.94, 0.96, 0.99 | 0.93, 1.04, 0.97 | 1.05, 0.95, 1.02 | **1.50, 0.91, 1.27** | 0.90: **missed** |
| `solver` | 1.42, 1.57, 1.85 | 1.52, 1.55, 1.41 | 1.38, 1.45, 1.40 | 1.33, 1.33, 1.31 | 1.3: **missed** |
| `stages` | 0.58, 0.49, 0.60 | 0.67, 0.59, 0.62 | 0.65, 0.66, 0.90 | 0.61, 0.753, 0.60 | 0.75: met in five runs of six |
| `stages-fine` | 0.51, 0.63, 0.54 | 0.84, 0.73, 0.90 | 0.59, 0.58, 0.47 | 1.09, 0.82, 0.72 | 0.75: **missed** in four |

With several stages between exchanges, on automatic tiles, Stencil was faster than MPI, whose stages here are not fused by hand. With one short task for each core it was slower.
Both sides' times vary by up to 50% from run to run, so only large differences count. Within one job, [keeping partitions on their cores](core-affinity.md) shortened the steps of the first two rows by 10 to 38%.
**`stages-fine`, and `land` on four workers, are worse than before.** That may be the guest or the shorter runs, and is not explained. Taking turns on a busy host, `stages-fine` under a979f36 took 62 and 63 ms a step on one worker and a recent build 66 and 66; on four workers they took 65 and 64, and 67 and 58.
A first set on four workers was scattered by mistake, so its `land`, `stages` and `stages-fine` rows were run again after the fix. It had given 1.43, 0.85, 0.83; 0.80, 0.72, 0.83; and 1.40, 1.15, 0.97.
The journal entry also says where the rest of the time goes. There has been no comparison with MPI on separate machines.

## A draft of the Fortran ocean, against MPI

**Real.** [The ocean example](../examples/ocean) with 40 levels, on one virtual host of 32 cores: one worker, against 32 ranks of Open MPI over shared memory. Stencil's controllers and driver share those cores, and neither side saves anything.
The figures are simulated years a day, so more is better. Both sides gave the same digest at each size. **Each figure is one run.** Another of Stencil gave 7.1 at a quarter of a degree, and 34 at a half, so the first row is a tie.
These runs are of a draft of the model from before commit a890e0b, whose viscosity did not yet grow with speed, and which later blew up at half a degree.

| Grid | Cells | MPI | Stencil | Stencil's time over MPI's |
|---|---|---|---|---|
| 1/4 degree | 1440 x 672 x 40 | 7.0 | 7.7 | 0.91 |
| 1/2 degree | 720 x 336 x 40 | 75 | 37 | 2.0 |
| 1 degree | 360 x 168 x 40 | 648 | 153 | 4.2 |

On 8 CPUs of a busy host, in three turns at a quarter of a degree, Stencil made 5.4, 5.8 and 4.8 years a day, and MPI 3.9, 3.6 and 1.4. Those runs timed only 30 steps, MPI's ranks were not bound to cores,
and its last run was probably disturbed. [The raw results](../bench/results/global-ocean.jsonl) hold both sets.

The target was to be faster than MPI. **On 32 cores it is missed, most of all on the smaller grids,** whose solver makes about 55 exchanges a step between tasks of some tens of microseconds.
[The journal](global-ocean.md) says where the time goes, and which of the model's choices favour which side.

## The scoreboard of c625f4f

### The headline

Goodput of the ocean on 56 workers, with 20 partitions of 16 MiB each, 1,200 steps and a checkpoint every 20 s. The versions took turns, and every digest matches the reference run's.

| | 80b0278 | c625f4f | Ratio of each pair | Target |
|---|---|---|---|---|
| Fixed tiles | 0.503, 0.526, 0.527 | 0.571, 0.518, 0.611 | 1.14, **0.99**, 1.16 | 0.60, and 1.15 times: **met by one run of three** |
| Automatic tiles, against 80b0278's fixed ones | | 0.675, 0.676, 0.705 | 1.34, 1.29, 1.34 | 0.72, and 1.4 times: **missed** |

A run that ends within about 45 s completes one save and not two, and each save costs 2 to 3 s. That accounts for some of the gain, which would be smaller in a long run.
The second run on fixed tiles was slow to save, made a patch just afterwards, and so paid for a second save.
On fixed tiles, 19 to 23% of core time goes in waiting for halos, and 6 to 13% in imbalance. A step takes as long as [the most disturbed machine](resting-cores.md#what-this-cannot-cure) makes it.

### At full size

The ocean on 24 workers, with 56.5 GiB of state, 7,500 steps, and at most 60 s of work unsaved, gave a goodput of **0.518 and 0.570**, against a target of 0.52, which **the first just misses**. Both digests match the reference run's.
Each run saved three checkpoints, and paused for at most 24 s for each ([why it pauses](striped-checkpoints.md)), which took 22% of its time. Both ended some way into an interval,
so a long run would give up to three points less. There were two runs and not three, with no other version beside them. On other machines, 46e52b2 gave 0.375.
