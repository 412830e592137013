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

**The size that has gone longest without a request makes room,** so a phase of the job soon has the whole shelf. A shelf holds 1 MiB, since a core's solver halos at half a degree are an estimated 200 KiB.
The shared shelf follows the same rule.

**This third pool has not been timed on 32 cores.** Those figures, and the ones in the documents, are of the second.
