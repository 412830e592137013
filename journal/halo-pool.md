# Which spare halo buffers a core keeps

## The problem

[Bounding the pool](bugs/halo-buffers-grow.md) gave each core 256 KiB of spares, and sent any more to a shared shelf. An independent tester (a model) found that the half-degree ocean then took 1.6 times as long.
A full shelf turned newcomers away, and sizes that the core seldom needed never left it. So the solver's small halos each took the shared lock twice.

## The options

Milliseconds a step on 32 cores, in the turns of [the guard's table](unhashed-inputs.md#results), with inputs unhashed. Every run gave MPI's digest.

| Pool | 1° | 1/2° |
|---|---|---|
| First: a full shelf turns the newcomer away | 51, 34, 35 | 93, 77, 74 |
| Second: the size that holds most makes room | 18.9, 16.7, 17.1 | 57, 42, 49 |
| The same with 2 MiB a core | 16.5, 20.9, 17.2 | 56, 38, 41 |

The first row is slower than 82057b98, which has that pool and hashes too. We guess that quicker tasks crowd the lock more, but did not check.

The tester's patch gave small buffers 4 MiB a core. That still fills up with idle sizes, and is 128 MiB on 32 cores, where a worker is allowed 100 beyond its state.
The second pool shares the shelf evenly among sizes, so the few that a solver needs get no more than the many that it does not.

## The choice

**The size that has gone longest without a request makes room,** so a phase of the job soon has the whole shelf.
The shared shelf follows the same rule.

This third pool was timed on another, quieter host, in three turns. Every run gave MPI's digest.

| | 1° | 1/2° | 1/4° |
|---|---|---|---|
| Tuned MPI | 7.5, 6.7, 6.5 | 26.0, 23.7, 23.7 | 86, 89, 85 |
| 9819ecfa | 14.4, 14.5, 15.3 | 36.9, 34.2, 38.7 | 112, 118, 119 |
| **256 KiB a core** | 15.7, 15.6, 15.8 | 35.9, 35.5, 39.1 | |
| 1 MiB a core | 16.8, 15.9, 15.7 | 40.9, 37.9, 39.5 | 115, 112, 121 |
| 1 MiB, with no check of inputs at all | 15.6, 16.2, 14.2 | 36.4, 37.8, 36.3 | |

We expected a solver to need 1 MiB. It was no faster, so the limit stays. The half-degree ocean is back at 9819ecfa's time, and **the one-degree ocean is still 4 to 9% slower,** for a reason that we have not found.
