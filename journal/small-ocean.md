# Where the one-degree ocean's time goes

**Problem.** On 32 cores, a step of the Fortran ocean at one degree takes 13 to 16 ms on a calm host, against 8 to 9 under MPI. The target is 0.90 of MPI's time.
[Smaller tiles lost](flat-tiles.md), and we guessed that idle cores slept too soon, or took each other's tiles too readily.

## The account

These figures come from `stencil trace`, in nine traces of 45 tiles on a virtual host of 32 cores. Three are of e474ca15, and six of b1fb8417.
The host was disturbed: its CPUs waited 13 to 78 s for real ones in each turn. That stretched the waits, but hardly changed the tasks.

| Kernel | Tasks of a tile in a step | Median task, µs | The same after a change of cores | Milliseconds of each core in a step |
|---|---|---|---|---|
| `momentum` | 1 | 1,210-1,330 | 1,420-1,590 | 2.0-2.4 |
| `tracers` | 1 | 1,690-2,000 | 1,710-2,020 | 2.6-3.1 |
| `end_solve` | 1 | 450-570 | 420-510 | 0.7-0.8 |
| `sweeps` | about 55 | 28-32 | 32-38 | 2.6-3.3 |
| `change` | about 7 | 18-20 | 18-22 | 0.2-0.3 |

- **Tasks alone take about 9 ms of each core,** which is MPI's whole step. So no order of these tasks can reach the target.
- **45 tiles on 32 cores need two rounds in each stage.** With equal tiles and no overlap of stages, 9 ms would become 12.8, which is nearly the calm host's step.
- **Much of a short task is not its kernel.** A profile of 32 tiles at two degrees, on eight cores, gave kernels 29% of all samples, copying 12%, checking that land is zero 5%, and handing halos over 4%.
- **Each of the solver's exchanges waits for the most delayed core.** On this host, gaps of over 200 µs in the solver cost each core 7 to 43 ms a step.

## What was tried

Commit b1fb8417 has these rules behind switches. The figures are milliseconds a step on a second host, where MPI took 12.6, 9.2 and 9.0. The first turn was the most disturbed.
We did not find why this host was so slow for Stencil alone. We suspected a regression, but on the host above e474ca15 was no faster. Digests were not compared in these runs.

| Rule | Automatic tiles, 40 at sea | 8 x 4 tiles | 14 x 7 |
|---|---|---|---|
| As it is | 34.8, 28.1, 25.7 | 40.6, 25.3, 25.1 | 40.7, 24.6, 25.1 |
| Idle cores stay awake for 20 ms | 37.1, 25.0, 25.8 | 32.3, 24.4, 24.3 | 30.7, 25.9, 22.9 |
| Awake, and never yield | 29.5, 27.3, 23.9 | 31.1, 24.6, 22.3 | 29.5, 26.1, 23.2 |
| Awake, and borrow a short task only after 40 µs | 29.9, 26.0, 22.8 | 26.2, 25.4, 22.0 | 25.2, 25.6, 23.8 |
| That, and long tasks stay at home | 27.7, 24.6, 24.6 | 25.5, 23.7, 23.6 | 25.9, 25.7, 24.0 |
| Awake, and every tile stays where it last ran | 26.0, 24.4, 23.8 | 24.6, 23.8, 23.1 | 27.0, 24.5, 23.9 |

None was kept. In the calmer turns they gain about a tenth at most, which is within the drift of a turn, and staying awake [costs time on capped machines](resting-cores.md).

## What should come next

One tile a core was faster than 40 or 45 tiles in 25 of 29 pairs on the two hosts. The chooser aims at one a core here, but it takes the share of tiles at sea to be that of cells, and large tiles are seldom all land. It should count them on the mask.
Beyond that, the solver needs cheaper tasks, or larger tiles of its own.
