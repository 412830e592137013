# Timing the new engine on one host

[The engine without a lock](engine-without-a-lock.md), [cheaper saves](cheap-saves.md) and [the input guard](input-guard.md) were built mostly on a busy host.
This entry times their sum, commit 4f84e802, against 2c8e4fa. It does not say what each gained alone. [The performance page](../docs/performance.md) has the targets.

## Method

Both commits were installed with `pip install .` on a virtual host of 32 AMD EPYC cores that ran nothing else, though its hardware had other tenants.
They took three turns, 2c8e4fa first, with no warm-up run. Lists are in order, and no run is left out. The last two sections used a second host of the same kind.

Time that the virtual CPUs spent waiting for real ones shows how disturbed a turn was. In seconds, for a whole turn:

| | 2c8e4fa | 4f84e802 |
|---|---|---|
| First host | **9.6**, 0.4, 0.8 | 0.4, 0.7, 0.5 |
| Second host | **5.5**, **9.1**, **4.7** | **4.4**, 2.1, 0.3 |

## The main job

```sh
stencil bench ocean --grid 10x10 --steps 600 --seed 77 --state-mib 16 --checkpoint-every 5 --machines 7 --cores 4
```

"No cap" adds `--work-lost-max none`. All twelve digests began `17a236368cab5efc`. The reference run was not made. Lost time is in percent of core time.

| Commit | Cap | Goodput | Seconds | Saves | No grant | Network | Checkpoints and moves | Imbalance | Longer tasks | Worst step, ms |
|---|---|---|---|---|---|---|---|---|---|---|
| 2c8e4fa | Default | 0.603 | 20.00 | 3 | 25.3 | 7.7 | 3.2 | 0.8 | 2.7 | 2,976 |
| | | 0.825 | 14.62 | 2 | 10.0 | 2.2 | 1.0 | 2.5 | 1.6 | 194 |
| | | 0.740 | 16.31 | 2 | 13.3 | 7.0 | 1.3 | 2.5 | 1.7 | 211 |
| 4f84e802 | Default | 0.847 | 14.24 | 2 | 0.4 | 8.0 | 3.1 | 1.9 | 1.7 | 51 |
| | | 0.846 | 14.26 | 2 | 0.4 | 7.9 | 3.1 | 2.4 | 1.5 | 57 |
| | | 0.846 | 14.26 | 2 | 0.5 | 7.3 | 3.5 | 2.7 | 1.3 | 70 |
| 2c8e4fa | None | 0.821 | 14.69 | 2 | 2.1 | 7.0 | 4.1 | 2.7 | 1.8 | 74 |
| | | 0.851 | 14.17 | 2 | 0.2 | 8.5 | 0.7 | 3.0 | 2.4 | 46 |
| | | 0.855 | 14.11 | 2 | 0.2 | 7.5 | 1.2 | 3.4 | 2.0 | 47 |
| 4f84e802 | None | 0.857 | 14.08 | 2 | 0.2 | 7.5 | 1.5 | 3.0 | 1.9 | 59 |
| | | 0.853 | 14.14 | 2 | 0.2 | 8.6 | 1.9 | 2.0 | 1.9 | 49 |
| | | 0.850 | 14.20 | 2 | 0.2 | 7.5 | 3.7 | 2.3 | 1.2 | 69 |

The whole gain is that the cap no longer holds back grants. With no cap the job is no faster than before. The largest loss is now what the account calls network, which is waiting for halos.

## C kernels against MPI

```sh
taskset -c 0-7 python bench/mpi/compare.py --cases 0.1ms 7ms land solver stages --shapes 1x8 --repeats 1 --scale 0.3
```

Microseconds a step, with MPI's time in the same turn after the slash. The script fails unless the bits are MPI's, and it never failed.

| Case | 2c8e4fa | Ratios | 4f84e802 |
|---|---|---|---|
| `0.1ms` | 378/166, 348/154, 316/133 | 2.29, 2.26, 2.38 | 339/131, 374/140, 298/137 |
| `7ms` | 31,271/9,713, 19,554/8,991, 16,064/9,574 | 3.22, 2.18, 1.68 | 10,091/9,498, 8,875/8,054, 9,918/9,566 |
| `land` | 11,856/8,702, 8,940/7,361, 8,367/6,710 | 1.36, 1.21, 1.25 | 8,269/6,959, 6,143/6,610, 7,564/7,880 |
| `solver` | 662/184, 525/190, 478/184 | 3.60, 2.76, 2.60 | 276/183, 249/168, 268/178 |
| `stages` | 122,140/92,300, 113,156/81,780, 113,816/90,011 | 1.32, 1.38, 1.26 | 61,399/92,303, 56,411/79,002, 58,751/74,921 |

`0.1ms` gained nothing, and is further from MPI than [the 1.2 to 1.4 of commit f713791](earlier-results.md#c-kernels-against-mpi-under-f713791), which ran more steps on another host. We have not found why.

## The Fortran ocean against MPI

`bench/mpi/global_ocean.sh 1 1:120 0.25:35`, in milliseconds a step, with MPI's after the slash. The first 20 steps are not timed, so the larger grid has only 15 timed steps.

| Grid | 2c8e4fa | 4f84e802 | Digest of all twelve runs |
|---|---|---|---|
| 1 degree | 41.6/9.14, 39.0/8.62, 39.5/9.08 | 15.3/9.42, 15.9/9.01, 16.2/9.41 | `f2ccb6412af1d891` |
| 1/4 degree | 214/198, 201/170, 212/180 | 133/207, 138/170, 135/173 | `d9869cff4fe74ddd` |

Both commits chose 45 partitions for the first grid. For the second, 2c8e4fa chose 102 and 4f84e802 chose 101.

## Small tasks, and a driver that reads

```sh
stencil bench ring --grid 30x20 --steps 300 --machines 1 --cores 30 --work-lost-max none --check --task-us 20
stencil bench ocean --grid 4x3 --task-us 10 --machines 3 --cores 2 --controllers 3 --steps 400 --read --lag 1 --work-lost-max none --check
```

Every run gave the reference run's digest. Under 4f84e802 a run of the ring lasts less than a second.

| | 2c8e4fa | 4f84e802 |
|---|---|---|
| Thousands of tasks a second, at 20 µs | 169, 174, 171 | 1,077, 1,088, 1,100 |
| At 5 µs | 176, 180, 188 | 2,366, 2,333, 2,400 |
| Empty | 195, 192, 195 | 4,020, 3,559, 3,635 |
| Milliseconds a step that the driver reads | 6.18, 7.36, 6.89 | 6.89, 6.29, 6.49 |

## Did any other job get slower?

Yes, some did. These scripts are in `bench/python`, and each passed whatever checks it makes of its answers.

```sh
python uneven.py --workloads hubs,edited,coupled --machines 3 --cores 8 --spin --steps 120 --repeats 1
python subsets.py --sides 4 128 --steps 5000     # on three workers of four cores
python task_overhead.py --repeats 1
python corners.py --repeats 1
```

| | 2c8e4fa | 4f84e802 | Verdict |
|---|---|---|---|
| Goodput, graph with hubs | 0.925, 0.937, 0.928 | 0.931, 0.925, 0.936 | The same |
| Goodput, edited graph | 0.929, 0.925, 0.923 | 0.912, 0.908, 0.919 | **Slower** |
| Goodput, coupled subsets | 0.848, 0.856, 0.851 | 0.823, 0.835, 0.852 | Perhaps slower |
| µs a launch over 4 tiles of 16 | 74, 66, 80 | 79, 87, 72 | Unclear |
| The same, of 16,384 | 66, 60, 72 | 85, 73, 74 | **Slower** |
| µs of overhead, empty C task | 9.3, 9.1, 8.7 | 2.4, 2.4, 2.2 | Faster |
| The same, empty NumPy task | 20, 20, 23 | 37, 32, 25 | **Slower** |
| The same, NumPy task of 50 µs | 24, 23, 33 | 70, 42, 31 | Probably slower |
| The same, of 500 µs | 87, 79, 97 | 142, 120, 88 | Perhaps slower |
| µs a step, C on tiles of side 32, with corners | 424, 427, 440 | 544, 485, 405 | Unclear |
| The same, without | 343, 342, 398 | 350, 366, 326 | The same |
| C on tiles of side 256, with corners | 3,724, 3,724, 5,292 | 2,277, 2,488, 1,506 | Faster |
| The same, without | 3,764, 4,537, 5,047 | 1,956, 3,262, 1,444 | Faster |
| NumPy on tiles of side 128, with corners | 4,736, 3,940, 5,106 | 5,143, 4,951, 2,797 | Unclear |
| The same, without | 4,370, 3,228, 4,370 | 5,187, 4,180, 2,728 | Unclear |

The NumPy rows of 4f84e802 fall as its host grew quieter, so their size is uncertain. Even its quietest turn had more overhead for an empty task than any turn of 2c8e4fa, all of which were more disturbed.
We did not find the cause. [Watching tasks for files](files-of-tasks.md) is also new since 2c8e4fa, so it need not be the engine.

Peak resident memory, in MiB, of the largest process with `worker` among its arguments. It is `VmHWM`, read about every 0.4 s, which also put a little load on these runs.

| Script | 2c8e4fa | 4f84e802 |
|---|---|---|
| `uneven.py` | 113, 113, 111 | 108, 107, 107 |
| `subsets.py` | 77, 75, 81 | **94, 94, 86** |
| `task_overhead.py` | 141, 123, 147 | 122, 122, 124 |
| `corners.py` | 92, 94, 94 | **118, 118, 118** |
