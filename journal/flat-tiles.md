# Wide, flat tiles, and why a core does not always get five

## The problem

On 32 cores the Fortran ocean took 1.7 times MPI's time at one degree, and 0.64 to 0.81 at a quarter ([after-the-engine.md](after-the-engine.md)).
A standalone driver with the same kernels, on threads, took 0.85, 0.64 and 0.60 at 1, 1/2 and 1/4 degree. That is the roofline, since kernels are over 80% of its step.
It has five or more wide, flat tiles for each core. A solver task on such a tile computes for about 4 µs at one degree, and the driver spends about 2 µs on its halos.
So we expected that better tiles and a leaner copy would bring Stencil close. They did not.

## What was tried

These are milliseconds a step on a virtual host of 32 AMD EPYC cores, with SSE2 on all sides. Each figure is one run, and every run had MPI's digest.
Figures before a slash are from one host, and those after it from another. Tiles are counted in rows and columns, with land. Five a core is 21 x 11.

| | 1 degree | 1/2 | 1/4 |
|---|---|---|---|
| MPI | 10.2 / 9.3 | 36.2 / 32.8 | 176 / 220 |
| Tuned MPI | 10.4 / 10.2 | 26.7 / 26.7 | 124 / 107 |
| 5 x 10, about the old choice for the two smaller grids | 66 / 17.8 | 37.5 / 39.6 | |
| 10 x 6 | / 21.5 | | |
| 14 x 8 | 18.0 / 21.5 | 44.9 / | |
| 21 x 11 (21 x 10 in the first run at 1/4) | 23.1 / | 43.5 / 45.2 | 111 / 129 |
| 24 x 13, which is 3,072 cells each | | | 133 / |

The first host's virtual CPUs waited 230 s for real ones during the runs at one degree, and the second's 20 s. So that column shows only large effects, and we leave the first host's out below.
Each of these changes to the worker was then switched on alone, or on top of the row before where it says "and".

| Change | 1 degree: 10 x 6, 14 x 8, 21 x 11 | 1/2: 14 x 8, 21 x 11 | 1/4 | Commit |
|---|---|---|---|---|
| First host: a core with slack does not sleep at once | | -, 37.6 | | 2884e5d7 |
| and takes its own long tasks before older ones of others | | -, 47.0 | | |
| and never yields while idle | | 46.3, 43.4 | 121; 143 on 24 x 13; 193 on 42 x 14 | |
| Second host: halos are cut into the buffers of those just used up | 20.6, 24.0, 28.6 | 38.2, 48.2 | 129 | c75305f2 |
| and a core with slack does not sleep at once | 16.0, 17.8, 26.9 | 39.3, 47.6 | | e53a038f |
| and borrows at once only from a queue of two or more | 15.8, 17.6, 27.2 | 41.0, 46.9 | 126; 140 on 28 x 14 | |
| and `malloc` keeps its pages, as in the tuned driver | | 38.7, 47.6 | 122 | |

None was kept. Staying awake may gain a fifth at one degree, and deserves a run on a quieter host. It gained nothing on the second host at half a degree.

## Why more tiles lose

From 110 tiles at sea to 216, a step takes about 9 ms longer at both one degree and a half. A tile has about 64 tasks a step, so each further task costs some 40 µs of a core.
That includes the margins that it computes again, and its share of the 3-D halos. This is a profile of 216 tiles at one degree, on eight cores of a very busy host:

| | Share of samples |
|---|---|
| Kernels | 32% |
| Cutting and filling halos | about 22% |
| Handing halos over, sorting and keeping them | about 8% |
| Checking that land is zero | 5% |
| The cores' loop, where they wait, and clocks | 7% |
| The rest, with no function over 2% | about 26% |

No single cost is the bottleneck. The solver needs fewer tasks than the 3-D stages want tiles, which means tiles of its own, as the tuned MPI driver has. That was not built.
Nor were tiles that follow the coasts: a grid's rows and columns of tiles still run straight across it.

## What was chosen

- **Tiles are about four times as long on the last axis** as on the others.
- **A core gets more than three tiles only to keep them under 4,096 cells,** and at most nine. The quarter-degree ocean then has about seven a core.
- **For Python kernels that size is 65,536.** Small NumPy tiles [took nearly twice as long](automatic-tiles.md). No kernel has been launched when a grid is declared, so a job counts as compiled if its driver has loaded a library by then.
- **Tiles are at least six halos thick, and have at least 576 cells.** With the stretch, that is the area that the old rule of 24 halos a side allowed.
- **Halos are copied as evenly spaced runs,** with the size chosen once for each plane and not for each run, and a buffer is not zeroed before it is filled (`model/src/rows.rs`).

## Results

The copy alone, by `halo_cost` in `crates/model/examples`: microseconds for 40 levels, which come first, with halos of two. Each is the least of 200 tries, in two runs on a busy host.

| Tile's side | Cut, before | After | Fill, before | After |
|---|---|---|---|---|
| 32 | 7.0, 6.6 | 3.4, 4.5 | 6.0, 5.9 | 4.4, 5.4 |
| 96 | 18.4, 17.7 | 8.5, 10.5 | 15.5, 15.6 | 11.7, 12.0 |

The tables above show no clear gain from the rule, and [the next runs](after-tiles-and-vectors.md) were disturbed. So e0917083 and 1729e12a, which differ by the rule and the copy,
took three more turns on a calmer host. Only the old rule's first turn waited much for real CPUs. Each row had one digest.

| | Old rule | New rule |
|---|---|---|
| Fortran ocean at 1 degree, ms a step | 16.5, 14.4, 15.3 | 14.4, 15.3, 13.3 |
| At 1/2 | 46.8, 43.1, 37.0 | 35.4, 35.3, 33.0 |
| At 1/4 | 133, 122, 121 | 116, 109, 106 |
| Goodput of the main job on automatic tiles | 0.779, 0.864, 0.856 | 0.818, 0.842, 0.820 |

The rule stays. It gains the real model a tenth or more on the two larger grids, and costs the spinning benchmark two to four points.

## Wrong guesses

- We took a compiled task to cost a few microseconds, as on the ring. With eight neighbours, land and cold caches it costs as much as a NumPy task.
- We blamed the pool of buffers, in which each grows to the size of the largest halo. Keeping buffers on their links changed nothing.
