# Timing commit 762cee53 on one host

This entry holds every run behind the one-host figures of [the performance page](../docs/performance.md), which has the targets. Later commits were not timed.

## Method

It is that of [the entry for 4f84e802](after-the-engine.md#method): three turns each, with the older commit first and no warm-up run. Each comparison had its own virtual host of 32 AMD EPYC cores.
Lists are in order. Seconds that the virtual CPUs waited for real ones show how disturbed each turn was.

| Host | Older commit | Its waits | Its turns' seconds | 762cee53's waits | Its turns' seconds |
|---|---|---|---|---|---|
| A | e474ca15 | **6.2**, 0.4, **13.8** | 69, 63, 65 | 2.6, 3.3, 1.9 | 170, 170, 172 |
| B | 2c8e4fa | **15.2, 27.6**, 2.9 | 158, 151, 136 | **36.9**, 2.2, 3.0 | 197, 171, 166 |
| C | 80b0278 | **17.5**, 2.3, 3.9 | 31, 30, 30 | **5.7**, 3.4, 3.4 | 37, 29, 29 |
| D | e474ca15 | 0.4, 0.3, 0.3 | 16, 15, 15 | 0.1, 0.1, 0.3 | 15, 15, 14 |

## The main job

```sh
stencil --json bench ocean --grid 10x10 --steps 600 --seed 77 --state-mib 16 --checkpoint-every 5 --machines 7 --cores 4
```

[The placement was tuned](goodput-on-one-host.md) with seed 77, and never with seed 4242. "Automatic" adds `--tiles auto`, and "no cap" adds `--work-lost-max none`. The last five columns are percentages of core time.

| Host | Commit | Seed | Goodput | Seconds | No grant | Network | Checkpoints and moves | Imbalance | Longer tasks |
|---|---|---|---|---|---|---|---|---|---|
| B | 2c8e4fa | 77 | 0.735, 0.669, 0.719 | 16.41, 18.02, 16.78 | 7.1, 21.3, 15.8 | 9.4, 6.5, 7.8 | 4.1, 1.0, 1.0 | 2.6, 1.4, 1.6 | 3.1, 2.2, 1.7 |
| B | 762cee53 | 77 | 0.904, 0.888, 0.888 | 13.35, 13.58, 13.59 | 0.4, 0.8, 1.2 | 4.2, 3.2, 2.8 | 3.9, 4.6, 3.6 | 1.9, 1.5, 1.5 | -0.8, 0.9, 1.9 |
| B | 762cee53 | 77, no cap | 0.908, 0.905, 0.906 | 13.29, 13.34, 13.32 | 0.2, 0.6, 0.2 | 2.8, 3.9, 3.1 | 3.8, 3.7, 4.5 | 1.7, 1.8, 1.7 | 0.6, -0.6, -0.3 |
| B | 2c8e4fa | 77, automatic | 0.680, 0.636, 0.687 | 17.73, 18.98, 17.57 | 20.2, 25.2, 21.2 | 2.4, 2.3, 2.1 | 1.4, 1.6, 1.2 | 3.1, 2.1, 2.4 | 4.4, 4.5, 3.8 |
| B | 762cee53 | 77, automatic | 0.844, 0.756, 0.814 | 14.30, 15.97, 14.82 | 1.2, 8.7, 3.7 | 6.2, 4.7, 6.3 | 1.2, 0.0, 0.0 | 3.4, 4.3, 4.1 | 3.2, 4.6, 4.1 |
| C | 80b0278 | 77 | 0.820, 0.858, 0.872 | 14.71, 14.07, 13.84 | 0.1, 0.1, 0.1 | 4.1, 2.0, 2.0 | 5.0, 5.8, 5.1 | 3.7, 4.6, 4.1 | 5.0, 1.5, 1.4 |
| C | 762cee53 | 77 | 0.881, 0.891, 0.888 | 13.70, 13.55, 13.58 | 0.6, 0.5, 0.9 | 4.1, 3.9, 4.1 | 3.7, 3.3, 3.7 | 1.9, 1.3, 1.5 | 1.5, 1.8, 0.8 |
| C | 80b0278 | 4242 | 0.831, 0.841, 0.817 | 14.51, 14.34, 14.77 | 0.1, 0.1, 0.1 | 3.4, 2.1, 8.4 | 7.3, 6.9, 4.4 | 3.8, 5.0, 3.9 | 2.1, 1.6, 1.4 |
| C | 762cee53 | 4242 | 0.868, 0.872, 0.868 | 13.90, 13.83, 13.89 | 0.5, 0.5, 0.5 | 5.1, 3.1, 4.9 | 4.0, 4.6, 4.3 | 1.5, 2.4, 1.5 | 2.0, 2.0, 1.9 |
| D | e474ca15 | 4242 | 0.808, 0.879, 0.870 | 14.94, 13.72, 13.86 | 1.7, 0.5, 0.4 | 7.0, 5.7, 4.4 | 3.4, 2.5, 4.3 | 4.1, 2.4, 2.5 | 2.8, 0.8, 1.2 |
| D | 762cee53 | 4242 | 0.876, 0.878, 0.889 | 13.77, 13.74, 13.57 | 0.5, 0.5, 0.4 | 4.0, 4.5, 3.6 | 4.6, 3.4, 4.2 | 1.6, 1.8, 2.4 | 1.5, 1.7, 0.4 |

The first nine or more digits of every digest were compared with the reference run's, and matched: `17a236368` for seed 77, `600a03e29` on automatic tiles, and `2a198c763` for seed 4242.
Each run saved two checkpoints, but those of 2c8e4fa's second turn saved three, and 80b0278 does not say.

- **With the default cap, one run of six reached 0.90 with seed 77, and none did with seed 4242.**
- Most of the gain over 2c8e4fa wins back what that commit had lost. The gain over 80b0278 is 2 to 7%.
- **With seed 4242, simulating placements shows no clear gain.** e474ca15 does not simulate them. Its median is 0.870 against 0.878, and its one poor run was the first on its host.
- Automatic tiles are slower than fixed ones. Their worse runs are those that waited longer for grants.
- Three runs have a negative share for longer tasks, although a task spins for at least its declared time. So the account can miss some task time. We did not find why. Goodput does not use the account.

The job also ran with both seeds on host A, but we left out `--json`, and our filter dropped its figures. The two runs together took 30, 29 and 30 s under e474ca15, and 29, 31 and 29 s under 762cee53, with their clusters' starts.

## Small tasks and irregular jobs, on host B

```sh
stencil bench ring --grid 30x20 --steps 300 --machines 1 --cores 30 --work-lost-max none --check --task-us 20   # and 5, and 0
stencil bench ocean --grid 4x3 --task-us 10 --machines 3 --cores 2 --controllers 3 --steps 400 --read --lag 1 --work-lost-max none --check
stencil bench control --total-workers 1200 --seconds 3
python bench/python/task_overhead.py --busy-us 0 --repeats 1
python bench/python/uneven.py --workloads hubs,edited,coupled --machines 3 --cores 8 --spin --steps 120 --repeats 1
python bench/python/subsets.py --sides 4 128 --steps 5000   # on three workers of four cores
```

Every check of an answer passed. 2c8e4fa's `task_overhead.py` has no `--busy-us`, and refused to run.

| | 2c8e4fa | 762cee53 |
|---|---|---|
| Thousands of tasks a second, at 20 µs | 176, 161, 179 | 1,095, 1,099, 1,058 |
| At 5 µs | 187, 173, 189 | 2,409, 2,396, 2,331 |
| Empty | 194, 168, 196 | 4,197, 4,278, 3,886 |
| Median ms of a step that the driver reads | 6.76, 7.60, 5.66 | 6.49, 5.58, 5.85 |
| Its 99th percentile | 8.26, 9.07, 6.83 | 8.13, 6.81, 7.20 |
| Iterations a second with 1,200 workers | 2,291, 2,061, 2,527 | 2,148, 2,618, 2,459 |
| The controller's cores | 1.18, 1.13, 1.19 | 1.22, 1.26, 1.19 |
| Empty C task, µs of a core / of CPU time | | 2.8/2.6, 2.1/1.9, 1.7/1.6 |
| Empty NumPy task | | 27.1/53.3, 20.8/41.2, 17.8/35.4 |
| The same, with two kernels in a step | | 25.9/51.1, 23.4/46.3, 18.3/36.3 |
| Goodput, graph with hubs | 0.925, 0.935, 0.937 | 0.927, 0.936, 0.938 |
| Edited graph | 0.927, 0.923, 0.929 | 0.912, 0.918, 0.928 |
| Coupled subsets | 0.855, 0.851, 0.853 | 0.839, 0.853, 0.860 |
| µs a launch over 4 tiles of 16 | 75, 77, 84 | 73, 73, 65 |
| Of 16,384 | 66, 68, 63 | 66, 65, 55 |

## The Fortran ocean, on host B

`bench/mpi/global_ocean.sh 1 1:120 0.5:50 0.25:35`, in milliseconds a step. 2c8e4fa chose 45, 45 and 102 partitions, and 762cee53 chose 45, 103 and 217.

| Grid | 2c8e4fa / MPI, with SSE2 | 762cee53 / MPI / tuned MPI, with the host's widest vectors | Every digest |
|---|---|---|---|
| 1 degree | 42.14/9.23, 45.58/11.94, 40.82/9.28 | 18.84/9.09/8.96, 15.32/7.73/7.12, 15.03/7.58/6.94 | `f2ccb6412` |
| 1/2 | 69.4/33.2, 83.1/38.9, 66.8/33.8 | 47.3/35.2/30.5, 35.2/27.7/23.5, 35.9/28.4/23.5 | `c9f2a5f5c` |
| 1/4 | 223/212, 264/273, 217/198 | 214/269/114, 112/187/87, 106/179/87 | `d9869cff4` |

## C kernels, on host A

```sh
taskset -c 0-7 python bench/mpi/compare.py --cases 0.1ms 7ms land solver stages --shapes 1x8 --repeats 1 --scale 0.3
```

Microseconds a step, with MPI's after the slash. Every run gave MPI's bits.

| Case | e474ca15 | Ratios | 762cee53 | Ratios |
|---|---|---|---|---|
| `0.1ms` | 360/159, 323/147, 379/171 | 2.26, 2.19, 2.21 | 429/178, 339/148, 389/158 | 2.41, 2.28, 2.46 |
| `7ms` | 13,809/11,554, 9,896/9,716, 13,060/11,629 | 1.20, 1.02, 1.12 | 11,837/12,538, 13,557/10,047, 9,795/8,957 | 0.94, 1.35, 1.09 |
| `land` | 7,467/9,430, 6,613/6,513, 9,943/9,127 | 0.79, 1.02, 1.09 | 7,882/9,895, 7,396/7,865, 6,648/7,807 | 0.80, 0.94, 0.85 |
| `solver` | 289/204, 291/182, 294/193 | 1.41, 1.60, 1.52 | 264/195, 279/196, 272/202 | 1.35, 1.42, 1.35 |
| `stages` | 74,653/130,707, 70,138/88,264, 65,389/103,566 | 0.57, 0.79, 0.63 | 60,073/80,316, 71,227/94,164, 60,527/85,319 | 0.75, 0.76, 0.71 |

`solver` is 4 to 9% faster. `0.1ms` was slower in each pair, by 3 to 19%, though the ranges of its times overlap. The other differences are within the noise.

## Meshes, forcing and output, on host A

Only 762cee53 ran these. Each script checks its answers, and none failed. The mesh ran on four workers of two cores, against eight ranks over TCP.

```sh
taskset -c 0-7 python bench/mpi/mesh.py --repeats 1 --rows 290 --steps 2000   # and --rows 917 --steps 200
python bench/python/lab_files.py output none run.nc --repeats 1
python bench/python/lab_files.py records none read forcing --repeats 1
python bench/python/lab_files.py ocean none daily --days 3 --repeats 1
```

| Mesh | Seconds, with MPI's after the slash |
|---|---|
| 290 rows | 9.89/6.39, 13.63/7.92, 11.53/9.78 |
| 917 rows | 7.28/7.95, 10.37/8.75, 10.40/10.21 |

| Milliseconds a record, or a day of the ocean | Wall time | Workers' CPU time | Their Python hosts' |
|---|---|---|---|
| `output none` | 2.8, 2.9, 2.7 | 0, 1, 1 | 4, 5, 6 |
| `output run.nc` | 57.5, 59.3, 54.9 | 37, 38, 37 | 93, 99, 98 |
| `records none` | 7.1, 8.1, 7.2 | 5, 6, 4.5 | 19, 20.5, 19 |
| `records read` | 28.4, 28.4, 27.6 | 11, 10, 10 | 30, 30, 30 |
| `records forcing` | 15.0, 15.1, 15.8 | 15.5, 17, 18 | 43, 43, 45.5 |
| `ocean none` | 1,383, 1,203, 1,496 | 5,220, 4,640, 5,740 | 13, 23, 17 |
| `ocean daily` | 1,576, 1,275, 1,715 | 5,897, 4,820, 6,360 | 87, 90, 97 |

Daily forcing adds only 1.4% of CPU time in the Python hosts, which is what [the earlier estimate](forcing.md) counted. But the day took 6 to 15% longer.
The ocean's own time varied by a quarter between turns, and the run with forcing always came second, so the size of that cost is uncertain.
