# Short tasks: who takes them, who interrupts them, and what is left

## The problem

On 32 cores, a step of the Fortran ocean at one degree took 15.4 to 18.5 ms, against 6.3 to 7.7 under the tuned MPI driver. On eight, the C case `0.1ms` took 2.5 times MPI's time.
[Five rules for idle cores](small-ocean.md) had not helped, and a static schedule had gained only a sixth. So we timed every part of every task before changing anything.

All figures are **real**, and every run gave MPI's digest. Unless they say otherwise, they are from quiet virtual hosts of 32 AMD EPYC cores, with inputs unguarded, and in milliseconds a step.
Commits 2ef083e5 and 5a93ede2 have the trace, the switches and the scripts, in `bench/lab`. Each was timed on its own host. Most rows have two turns, which differ by up to a tenth, so **smaller gains are not shown**.

## Where the time went

These are median microseconds at one degree, before any change, with 45 tiles.

| Task | For a tile in a step | On another core than the last | Taking it | Filling margins, hiding land | Kernel | Cutting halos | Handing them over |
|---|---|---|---|---|---|---|---|
| `momentum` | 1 | 65% | 26 | 496 | 970 | 10 | 33 |
| `sweeps` | 53 | 66% | 3 | 10 | 19 | 4 | 7 |
| `end_solve` | 1 | 39% | 3 | 156 | 295 | 131 | 31 |
| `tracers` | 1 | 65% | 6 | 272 | 1,502 | 191 | 44 |

That showed four causes.

1. **Idle cores took tasks from cores that were about to run them.** A core counted as busy until it had failed to find a task. So between queueing its partition's next task and taking it, any idle core could.
   And patience ran from when *any* queue had work, which on 32 cores is always. On `0.1ms`, with one tile a core, a third of the tasks changed cores on a busy host.
2. **45 tiles take two rounds on 32 cores.** The chooser took the share of tiles at sea to be that of cells, and no large tile is all land.
3. **Other threads took half a CPU, and each turn of theirs stopped all cores.** The next table has them.
4. **The velocities were exchanged twice a step.** A template assumed halos to be current only if it never wrote their field. `tracers` leaves those of `u` and `v` current, and `momentum` needs the same.

| Threads, by `schedstat` | Milliseconds of CPU a second | Turns a second | Why |
|---|---|---|---|
| Three controllers and a witness | 256 | 2,920 | The driver sent each step by itself, since it waited only 1 ms for the next. Each message is a write to the log |
| The driver | 151 | 165 | It takes 2.1 ms a step. Three quarters of that [check that the `repeat` block changes no variable](blocks-change-only-temporaries.md) |
| The watcher of pinned cores | 33 | 25 | It reads three files for each core |
| The worker's other threads, and the node | 15 | 136 | |

## What each change gains

| Change | Case | Without | With |
|---|---|---|---|
| 32 tiles in place of 45 | 1° | 15.4, 18.5 | 14.4, 14.4 |
| A core attends its queue from the end of its task | 1°, 32 tiles | 14.4, 14.4 | 14.8, 13.3 |
| ...and patience is for one queue, and fruitless looks grow rarer | | | 14.0, 13.5 |
| The same three rules, after all else | 1°, 30 tiles | 11.8, 13.5 | 12.1, 11.1 |
| The same | 1/2° | 39.8, 39.2 | 39.9, 37.3 |
| Those rules and the next row, with long tasks kept at home | `0.1ms` | .387, .379 | .221, .233 |
| The driver waits 1 ms for each statement that the cluster has in hand, up to 50 | 1°: controllers' CPU a second | 256 | 168 |
| The same | 1°, 32 tiles | 15.3, 14.6 | 13.3, 14.7 |
| **30 tiles in place of 32** | 1° | 12.7, 13.0 | 10.8, 11.5 |
| Cores of a lone worker stay awake after a short task | 1/2° | 39.9, 37.3 | 39.2, 37.8 |
| The same, on the first host | 1/2° | 39.2 | 36.5 |
| **Halos that a block leaves current serve its next run** | 1° | 12.1, 11.1 | 10.9, 11.2 |
| The same | 1/2° | 39.2, 37.8 | 37.2, 36.6 |

The last change halves `momentum`'s filling at half a degree, from 800 µs to 400, and `tracers`' cutting from 330 to 150. The fold's cells are also turned by moves of a fixed size, where each was a call. That was not timed alone.

A job with one tile a core has no slack, so a lone worker of over 16 cores now gets a tile fewer than it has cores. The client cannot see whether the controllers share that machine. If they do not, this costs 3 to 6%.

## What was tried and not kept

| Idea | Result |
|---|---|
| Cores without a tile sleep apart from the others, so that their CPUs are idle (commit 868c6088) | 12.1, 11.1 at 1°, against 12.1, 11.3 without. It also slowed crowded hosts |
| Prefetching readers' slots, halos, spare buffers, queues and terms | 10.8, 11.5 against 10.9, 11.2 at 1°; 36.6, 35.0 against 37.2, 36.6 at 1/2°. No part of a task became shorter in the traces |
| Long tasks stay at home | 15.3, 14.6 against 14.0, 13.5 |
| Idle cores never yield | 14.5, 15.0 against 13.7, 12.9 |
| Controllers and driver in `SCHED_BATCH` and cores that never yield, so that they displace a core only at a tick | 16.8, 18.4 against 12.8, 12.6. On `0.1ms`, .206, .270 against .221, .233 |
| Cores do not give way, and are not watched | 12.8, 12.6 against 13.7, 12.9. The main job [needs both](giving-way.md) |
| Two tiles a core at 1° | 15.4, 15.9 against 13.7, 12.9 |
| One or two a core at 1/2° | 41.6 and 36.5, against 36.5 with three |

**No static schedule was built.** It could remove little more than the taking and the handing over, which are 9 of a solver task's 41 µs, or 0.5 ms of an 11 ms step. It would have been a second executor, with its own rollbacks, saves and moves.

## The main job, and crowded hosts

Efficiency, with the old rules for idle cores and the new. The first two rows are from the quiet host, and of the first version. The rest are from four CPUs of a busy one, with a busy loop on one of the four.

| | Old | First version | As kept |
|---|---|---|---|
| Spinning ocean, four workers of eight cores | .882, .894 | .877, .897 | |
| Ring of 20 µs tasks, 30 cores | .706, .723 | .706, .720 | |
| Spinning ocean, two workers of two cores | .60, .65, .61, .60 | | .60, .59, .62, .60 |
| Ring of 50 µs tasks, four cores | .52, .50, .50, .50 | | .49, .51, .50, **.42** |
| Two partitions of 2 ms on four cores, where .5 is the best | .45, .46, .45, .46 | **.26, .22, .19** | .46, .44, .43, .46 |

The last row was a surprise. The theft that we had removed was also how a partition left a CPU that another program was using. So a core keeps its tasks only for 20 ms after a short one, which runs at home in any case. A job of only long tasks is scheduled as before.

## Results

Three turns on one host, with each version's default guard of inputs. Commit a3ad64ef has all of the above, and [sealed inputs](sealed-inputs.md), which account for much of the gain.
It also had a quicker hash, which was later withdrawn. With the present one, the two C cases [took about a quarter longer](sealed-inputs.md#the-finished-design).

| | MPI, tuned for the ocean | 82057b98 | a3ad64ef | Over MPI | Target |
|---|---|---|---|---|---|
| 1°, 200 steps | 6.6, 7.1, 6.0 | 17.9, 17.0, 17.6 | 14.5, 10.8, 10.8 | 2.20, 1.52, 1.81 | 1.2: **missed** |
| 1/2°, 50 steps | 24.1, 23.2, 22.8 | 59.3, 57.1, 58.9 | 40.9, 35.3, 36.1 | 1.69, 1.52, 1.58 | 1.0: **missed** |
| `0.1ms` | .158, .138, .145 | .399, .424, .394 | .243, .233, .229 | 1.54, 1.69, 1.58 | 1.3: **missed** |
| `solver` | .167, .163, .163 | .470, .429, .473 | .299, .290, .294 | 1.79, 1.78, 1.80 | 1.2: **missed** |

In the ocean's first turn, the host's CPUs waited five times as long for real ones as in the others. `solver` gained nothing clear from the changes here: unguarded, it took .251 and .287 without the rules for idle cores, and .259 and .273 with them.

## What stands in the way

**One degree.** With 32 tiles, the kernels of the slowest tile take 6.2 ms, which is 0.9 of MPI's step. A target of 1.2 leaves 2 ms for all else. By the trace's medians, that tile also spends about:

| | Milliseconds a step |
|---|---|
| Copying 3-D halos, and hiding land | 1.0 |
| The solver's 53 exchanges, at 21 µs | 1.1 |
| Its seven sums, each with a task that only sends | 0.9 |
| What is left of 11 ms: interruptions, and waits for whichever neighbour is late | 1.8 |

The last core of a sum spends 40 µs in the engine on 32 cores, and 7 on eight. We infer that the engine's memory is then in other cores' caches.
Small tiles would even out the kernels, but multiply the solver's exchanges. Only tiles of the solver's own would give both, and those need a second grid for the same fields, in routes, saves and moves.

**Half a degree.** Cores are in kernels for 57% of a 39 ms step, which is already 0.9 of the tuned driver's whole step. That driver fits its tiles to the coasts, and gives its solver one a core. Filling and cutting take 20%, the engine 7%, and waiting 13%.
So no executor can reach 1.0 on these tiles. A quarter of a degree was not traced; we infer the same.

**`0.1ms`.** A task takes 86 µs in its kernel, and 38 outside it, of which 27 copy 110 KB of halos out and in. That is under MPI's 150. The rest of 220 is the controllers and the driver, which take 270 ms of CPU a second from the same eight CPUs.
With four more CPUs it took .176 and .216, against MPI's .142 and .163. The log would have to say "this block, N times".

**`solver`.** The three kernels, each in its slowest tile, took 193 to 198 µs, where MPI's whole round took 160. `cg_apply` took 70 to 80 µs in most tiles and 93 to 103 in one, for a reason that we did not find.
The engine adds about 15 µs a round, and the two sums 14. Spare CPUs gained only 6%.

## Wrong guesses

- We expected cache misses in the engine to be the main cost, and that prefetching would hide them. The largest costs were a lint in the driver, a repeated exchange and a race between idle cores.
- We expected the free cores to need a sleep of their own. Two tiles fewer were enough.
