# Stages between two exchanges share the cache: fused bands for large tiles, depth first for small ones

**Problem.** A model with several memory-bound stages between exchanges reads its whole state from memory once for each stage, under MPI and
under Stencil alike. A template tells the worker which stages come next, so it can do better without any change to the kernels.

The test is the `stages` problem of `bench/mpi/compare.py`: four stages and one exchange a step, on 2 GB, with one worker of eight cores.
The figures here are **real**, in milliseconds a step, from alternating runs on a busy host. [real-kernels.md](real-kernels.md) has the final ratios to MPI.

## Fused bands

Consecutive launches run in place on a few rows at a time (`worker/src/engine/splitting/fusion.rs`). That needs the promise of automatic tiles,
that kernels work on any rectangle. It is the only way that serves large partitions, and these 24 tiles have about 85 MB each.

| MPI | Not fused | Bands of 128 KiB | **512 KiB** | 2 MiB |
|---|---|---|---|---|
| 141, 154 | 109, 74 | 81, 90 | **58, 64** | 66, 65 |
| 97, 83, 107, 135, 84 | 94, 76, 86, 63, 73 | | **49, 53, 66, 90, 46** | |

A row of these tiles takes about 600 KB, so the first two sizes both gave bands of one row, and their difference shows the noise.
The size is therefore a guess: half of a core's own cache.

- **It is chosen by measurement, for each partition.** A kernel that computes fluxes on a ring around its rectangle does up to three times the
  arithmetic on bands of one row. So launches are fused only while that takes less time than they took apart, and they run apart in one iteration of 64.
- **A launch lags** by the halo's depth behind an earlier one whose halo input it overwrites. Ending the chain there would have been simpler, but
  `tendency = f(halo(u))` followed by `u += tendency` is the commonest pair of stages.
- **A chain ends at any send.** Templates send halos as early as they can, and hiding latency matters more than the cache.
- **Reductions, `write(halo(u))` and Python kernels are not fused.** A reduction would be delayed, a kernel that works in place would read the last
  band's results, and a call of Python costs more than a band saves.

**What we had missed.** The trials of automatic tiles ran kernels on copies whose margins held the real neighbouring rows. A C kernel that read or wrote
a row beyond its own in a field without halos passed them, and in place it would have read or spoilt another band. Those rows of a copy now hold a filler, so
such a kernel is refused. Fortran and Python kernels cannot reach those rows.

## Depth first

A partition that has just run goes before older tasks, if it is ready again (`worker/src/engine/run/ready.rs`). This needs no promise, so it serves fixed tiles and
Python too, but a whole tile must fit in the cache. Ties go to one colour of a checkerboard, so that the other colour finds the halos for two steps in a row.
These are 1,081 tiles of 2 MB.

| Oldest first | Depth first | **With the checkerboard** |
|---|---|---|
| 130, 97, 124, 106, 125, 84 | 69, 86, 71, 81, 73, 72 | **74, 69, 42, 48, 73, 55** |

A prototype without any guard cost the ocean benchmark six points, because with 2.5 partitions for each core the oldest task is the one that others wait for.
So it applies only where a worker has at least 17 partitions' worth of work for each core. A partition also stays within one iteration of the oldest, or a job
without halos would finish all its grants at once and then wait for more. It does not go on after a reduction, whose other terms are needed first.

## Could depth first replace fusion?

No. Fields whose first axis is not the grid's cannot be fused, so we asked again whether fusion earns its 200 lines. These are medians of three turns within one job, on a quiet host.

| Milliseconds a step | Fused | Not fused | MPI |
|---|---|---|---|
| 24 automatic tiles, one worker | 55 | 97 | 132 |
| Automatic tiles, four workers | 104 | 184 | 155 |
| 1,081 fixed tiles, which go depth first, one worker | | 84 | 91 |

Automatic tiles are also chosen before any field is declared, so they cannot be sized for the cache.

## What they cost elsewhere

| | Before | After |
|---|---|---|
| Ocean, 12 x 7 tiles on 3 x 8 cores of a quiet host: goodput | 0.931, 0.951, 0.956 | 0.949, 0.956, 0.956 |
| Ring of 768 partitions with 65 us tasks on 4 x 2 cores of a busy host: efficiency | 0.85, 0.67, 0.74 | 0.85, 0.73, 0.68 |

Neither helps a job with an exchange before every stage, such as the ocean benchmark. In prototypes of that case, depth first took 1.07 of MPI's time and a
wavefront 1.22. A queue for each core showed no gain. Skewing tiles over 8 to 12 steps gains two to three times in standalone C, but needs deep halos, and was not built.
