# Timing flat tiles, wide vectors and fewer wake-ups on one host

[Flat tiles](flat-tiles.md), [wide vectors](instruction-levels.md) and [fewer wake-ups](fewer-wake-ups.md) were built on a busy host.
This entry times the tiles alone, and then everything up to commit af3b9d4e against 2c8e4fa. [The performance page](../docs/performance.md) has the targets, and the figures that are not repeated here.

## Method

It is that of [the entry for 4f84e802](after-the-engine.md#method), whose figures these replace: three turns each on a virtual host of 32 cores, with the older commit first.
Seconds that the virtual CPUs waited for real ones show how disturbed each turn was.

| | Older | Newer |
|---|---|---|
| First host: e0917083 and 1729e12a | **1,936, 540, 883** | **1,677, 876**, 3 |
| Second host: 2c8e4fa and af3b9d4e | **33, 12, 14** | 4, 2, 1 |

## The tiles alone

These commits differ by the rule for tiles and the copying of halos. **The host was too disturbed to rank them:** MPI's own step at one degree took from 6.6 to 324 ms.
The old rule's first turn was stopped after 300 s, and left no figures. The last turns are the best pair, though the ocean's rows were still disturbed in the old rule's. Each row had one digest.

| | Old rule, turns 2 and 3 | New rule, turns 1 to 3 | Tiles, old and new |
|---|---|---|---|
| Goodput of the main job with `--tiles auto` | 0.558, 0.869 | 0.336, 0.538, **0.810** | |
| Fortran ocean at 1 degree, ms a step, and MPI's | 54/129, 77/324 | 47/40, 76/24, 15.4/6.6 | 5 x 9, 9 x 5 |
| At 1/4 degree | 191/282, 150/203 | 331/1,177, 117/268, 104/163 | 8 x 13, 21 x 11 |
| Shallow water on 32 cores, seconds for 200 steps of 96 x 192 | 1.25, 0.57 | 5.34, 4.60, 0.44 | |
| Of 384 x 768 | 4.87, 1.35 | 12.29, 10.98, 1.26 | |
| For 40 steps of 1536 x 3072 | 6.14, 3.92 | 6.42, 9.32, **4.73** | |
| `bench/grain/kernels.py` on 8 cores, ms a stage: NumPy, 512² | 5.1, 1.7 | 3.3, 8.1, 1.4 | 8 x 8, 16 x 4 |
| NumPy, 2048² | 16.7, 12.1 | 19.0, 32.3, 11.4 | 8 x 8, 16 x 4 |
| NumPy, 4096² | 57.7, 44.1 | 84.2, 77.3, 40.2 | 8 x 8, 18 x 4 |
| C, 512² x 40 | 4.8, 3.7 | 6.7, 4.9, 3.8 | 4 x 8, 16 x 4 |

**The new rule probably slows the main job on automatic tiles.** None of its six runs on the two hosts passed 0.827, and the old rule reached 0.869, though only in one run.

## Everything, against 2c8e4fa

Each turn ran these in order. Only af3b9d4e has the last three.

```sh
stencil bench ocean --grid 10x10 --steps 600 --seed 77 --state-mib 16 --checkpoint-every 5 --machines 7 --cores 4   # and with --tiles auto
stencil bench ocean --grid 4x3 --task-us 10 --machines 3 --cores 2 --controllers 3 --steps 400 --read --lag 1 --work-lost-max none --check
stencil bench control --total-workers 1200 --seconds 3
stencil bench ring --grid 30x20 --steps 300 --machines 1 --cores 30 --work-lost-max none --check --task-us 20        # and 5, and 0
bench/mpi/global_ocean.sh 1 1:120 0.5:50 0.25:35
taskset -c 0-7 python bench/mpi/compare.py --cases 0.1ms 7ms land solver stages --shapes 1x8 --repeats 1 --scale 0.3
taskset -c 0-7 python bench/mpi/unchanged.py .venv/bin/stencil --cases large --length 0.5
python bench/python/lab_files.py output none run.nc --repeats 1
python bench/python/lab_files.py records read forcing --repeats 1
```

We allowed a turn of 2c8e4fa 140 s, and one of af3b9d4e 190 s, which was too little. So 2c8e4fa never finished `compare.py`, nor its first quarter-degree run, and af3b9d4e's first turn lacks the last command.

The main job's digests began `17a236368` on fixed tiles and `600a03e29` on automatic ones, under both commits. The reference runs were not made.
Under af3b9d4e, cores waited for grants for 0.4 to 0.5% of their time on fixed tiles, and for 10.1, 2.1 and 3.4% on automatic ones. Tasks that ran longer than declared took 1.4 to 2.1% and 4.3 to 5.0%.
2c8e4fa waited for grants for 14 to 26%. Its turns were the more disturbed, and on an earlier host it reached 0.825.

The Fortran ocean, in milliseconds a step:

| Grid | 2c8e4fa / MPI, with SSE2 | af3b9d4e / MPI / tuned MPI, with the host's widest vectors | Digest |
|---|---|---|---|
| 1 degree | 44.1/13.2, 45.7/10.15, 42.8/9.20 | 16.14/9.17/8.09, 15.35/7.75/6.81, 14.48/8.45/7.87 | `f2ccb6412` |
| 1/2 | 85.0/41.7, 72.7/35.0, 77.4/37.8 | 41.6/32.2/26.9, 40.2/29.0/25.1, 39.9/29.1/25.2 | `c9f2a5f5c` |
| 1/4 | -/280, 236/214, 231/226 | 141/204/102, 121/180/95, 124/195/96 | `d9869cff4` |

2c8e4fa chose 45, 45 and 102 partitions, and af3b9d4e chose 45, 103 and 217. The other times behind the ratios of af3b9d4e, with the rival after the slash:

| | |
|---|---|
| `0.1ms`, µs a step | 381/203, 355/142, 397/136 |
| `7ms` | 11,039/11,140, 10,925/10,469, 10,525/9,696 |
| `land` | 7,680/8,541, 7,819/8,515, 7,239/7,890 |
| `solver` | 279/181, 287/178, 280/181 |
| `stages` | 69,094/96,800, 66,342/122,873, 69,928/103,658 |
| `stencil mpirun`, seconds | 3.31/2.27, 3.04/2.02, 2.44/2.02 |
| A step with a NetCDF record and one without, ms | 57.3/2.9, 60.6/2.9, 63.0/2.6 |

## What changed since 4f84e802

That commit ran on another host, so only large differences would count, and there are none. The main job on fixed tiles, the ring and the C kernels are about as fast.
The ocean took 0.63 to 0.69 of MPI's time at a quarter of a degree, against 0.64 to 0.81, and 1.71 to 1.98 at one degree, against 1.63 to 1.77.
A step that the driver reads took 6.0 to 6.5 ms, against 6.3 to 6.9, so halving the wake-ups gained little. It shows no cost to a leader of 1,200 workers, which used 1.19 to 1.21 cores, against 2c8e4fa's 1.19 to 1.25.

## The ocean on 16 machines, before ghost zones

Under c625f4f, on machines of 8 cores, the quarter-degree model made 4.3 years a day in one run of 400 steps, with a checkpoint of 1.5 GB every 20 s and one machine destroyed.
Its digest was that of the MPI version, which the scoreboard does not know, so its table says `UNCHECKED`. A step took 310-335 ms before the loss and 375-415 ms after it, and commits stopped for 10 s.
