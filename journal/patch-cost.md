# What a patch costs

**Problem.** Moving 300 of 24,000 partitions should take under 5 ms of CPU, be ten times cheaper than a rebuild,
and grow under 1.5x when the job grows tenfold.

**Method.** `stencil bench patch` runs the production controllers and worker engines in one thread, encodes and
decodes every message, and reads the thread's CPU clock from the request to the commit. It counts choosing the
moves and all three controllers. It leaves out sockets, TLS, the log's disk, and packing the data. A *rebuild* is a
rollback; *install* is the job's start, with first placement. Each run gives the median of nine patches.

## At first

**Real**, from `bench/patch_cost.py`, best to worst of three runs. The host's load average was 40 to 180 on 32 cores.

| | 24,000 on 1,200 workers | 240,000 on 12,000 |
|---|---|---|
| Move 1 | 0.11 to 0.16 ms | 0.14 to 0.19 ms |
| Move 30 | 1.3 to 2.5 ms | 1.4 to 2.2 ms |
| Move 300 | 9.3 to 16.8 ms, 39 kB | 17.1 to 38.8 ms, 41 to 44 kB |
| Move 3,000 | 103 to 241 ms | 176 to 214 ms |
| Rebuild | 219 to 417 ms | 2.6 to 3.6 s |
| Install | 194 to 314 ms | 2.3 to 3.2 s |

A patch of 300 is over 20 times cheaper than a rebuild, and its bytes grow 1.1x. **Two aims are missed:** it takes
twice the 5 ms (in the best run: leader 2.9, followers 2.2, workers 4.2), and its CPU grows 1.7 to 2.3x. One move costs about the same
at both sizes, so no work for every worker is left. The larger job touched about 40% more workers, and is colder in the
cache. Install is under 250 ms only when the host is calmer; 40% of it is the followers repeating first placement.

**Found on the way.**

- Every settled request made the leader review its idle workers. With that, its part was 4.9 ms at 1,200 workers
  and 11.5 at 12,000. Moves no longer do.
- Choosing 300 moves took 4.1 ms, mostly in working out a tile's neighbours side by side and in a map for each
  partition. One pass over the axes and a reused list made it 1.2 ms.
- A third of the profile is `malloc`, in a heap that 1,200 engines share. With mimalloc as the allocator the patch
  took 5.1 to 5.8 ms, and 7.4 ms in the larger job, but install took 290 ms (205 without huge pages, when the
  patch took 6.5). It was adopted later, once its effect on workers that hold gigabytes had been measured.

**Live** (`bench/patch_live.py --seconds 10`; emulated, 320 partitions on 16 workers, busy host). The time lost to moving
1.25% of the partitions was below the noise: -0.7, -0.3 and -0.6 iterations a patch. After 1,000 patches an iteration took
22.7, 26.1 and 22.2 ms, against 24.3, 21.9 and 24.3 before. Controller bytes rose 2%, workers' memory 3% and
controllers' 4 to 5%. That was not compared with a run of the same length without patches.

## Then: about 5 ms

**Real**, on an idle virtual machine, the two builds in turn (`bench/results/patch-allocator.txt` in commit 46e52b2). Moving 300 went from
8.1 to 12.7 ms down to 4.8 to 5.3, and in the larger job from 10.4 to 21.0 down to 4.4 to 6.4. Install went from 191 to 239 ms down
to 109 to 175. Beside five other benchmarks the patch took 5.1 to 8.2 ms (`patch-cost.jsonl`), so **5 ms is still not met.**

![CPU against partitions moved](../docs/images/patch-cost.svg)

- **Owners are kept in pages of 64 ids,** and a grid's links ask them whether a tile exists. Two walks down deep trees for every link became shallow ones.
- **`--count` works outward from one worker.** Taking workers in order of id touched a long thin band, with 40% more bystanders in the larger job.
  That changes which partitions move, so `--scatter` now measures the other extreme: 10 to 17 ms, and 16 to 18 in the larger job.
- **mimalloc,** at first in the `stencil` binary only, was the largest part: 13.0 to 8.7 ms in one run on a busy host. It has a price (`bench/patch_memory.py`):

| | glibc | mimalloc |
|---|---|---|
| Peak over state, 20 x 125 MB, with moves and checkpoints | 2.04 | 2.08 |
| Left 5 s after the job ends | 0.007 | 0.05 |
| Peak over state, 20 x 16 MiB, two runs | 2.96, 3.11 | 2.88, 2.79 |
| Left 5 s after that job ends | 1.1, 1.4 | 1.9, 2.6 |
| A worker with hardly any state | 15 MiB | 41 MiB |
| Workers' growth over 1,000 patches | 3% | 11 to 12% |

Without huge pages the 16 MiB peak was 2.5, but the patch took 6.4 to 10.2 ms against 5.4 to 6.8. With either allocator,
partitions of 16 MiB peaked far above 2.2 times the state when all of them moved between back-to-back checkpoints. Later, on a busy host:

| Each with those above it, but for the second | Peak, 20 x 16 MiB | Left after the job |
|---|---|---|
| As above | 2.70 | 2.5 |
| mimalloc told to return all memory at once (not adopted, nor timed) | 2.35 | 0.3 |
| Blocks of 4 MiB or more are given back when freed; a link's backlog is kept in pieces | 2.51, 2.52, 2.51 | 0.6-0.8 |
| **A move announces each field's length,** so that its buffer does not grow by doubling | 2.44, 2.41, 2.45; again 2.46, 2.50, 2.50 | 0.6-0.7 |
| Giving back parts of huge pages too (not adopted: it splits them, and one run between machines had up to 10,000 page faults a checkpoint, from 250) | 2.45, 2.40, 2.41 | 0.4 |

So it is **still above 2.2**, by a fixed 60-100 MiB or so; a bare worker and one link's backlog are 73. With 125 MB partitions it is 2.08.

What is left of the patch is mostly cache misses, as each touched worker walks its partitions over it.
