# Moves take a fixed budget of memory, on credit from their receivers

**Problem.** On 300 machines with 235 GiB and no fault, one patch moved 23,903 of 23,932 partitions. Linux killed workers for lack of memory, and the job rolled back three times.
On one host (64 workers, shares of 200 MiB), the fullest worker peaked at 779 MiB, against 279 with no balancer.

A departing partition was copied whole into its link, whose backlog may be 4 GiB, and a receiver took whatever came. So a worker could hold its old share, a copy of that
in its links, and its new share. Each link then kept up to 32 of its buffers for later frames.

## Options

Only the last was built. The others were weighed on paper.

| Option | Verdict |
|---|---|
| The controller splits a patch into waves | Each wave costs a trip through the log and the grants. [Waves](live-moves.md) once made a correction take ten times as long |
| Limit the link's backlog | It bounds the sender only. A receiver with many senders still fills before it has sent anything |
| Credit for whole partitions | Two full workers can swap only if each has room for one more. With one partition a worker, that doubles the state, and triples it during a checkpoint |
| **Credit in bytes, and the sender frees pages as it sends** | Chosen. The budget is the same for any size of partition and of patch |

## The rule

For each patch in turn, a worker gives credit for at most the bytes that have left it, plus its net gain, plus 4 MiB. It also has at most 4 MiB on the way to others.
So it holds at most 4 MiB beyond the larger of its shares before and after, and placement keeps both within `--memory`. `worker/src/engine/transfer/mod.rs` shows why that cannot deadlock.

A checkpoint keeps one more copy of each partition that it has yet to write. A partition that leaves has only that copy, and one that arrives has none, so the sum stays within twice the larger share.

**What it costs.** A move takes one more round trip before its first byte, and one partition travels at most 1 MiB in a round trip, or 4 MiB for all of a worker's. That is 4 GB/s at 1 ms, and
400 MB/s at 10 ms (calculated). Pieces are now copied under the engine's lock and not by a task, so `stencil bench patch` counts their packing. Neither was timed on separate machines.

## Measurements

**Real** processes, a debug build, one run each, on a host with a load of 90 to 200. Figures are the workers' peak resident MiB.

| | Before | After |
|---|---|---|
| 64 workers; the balancer scatters the job. 279 with no balancer | 779 | 380 |

The balancer evens out time and not bytes, so some shares are larger afterwards. We did not separate that from the rest of the 101 MiB.

Two workers that peaked at 246 MiB swapped all of their 192 MiB three times:

| Budget | Frees the ends of a sent buffer | 12 partitions each | 192 partitions each |
|---|---|---|---|
| 16 MiB | No | 337, 341; in another run 383 | |
| 16 MiB | Yes | 340, 363; in another run 350, 372 | 271, 282 |
| 4 MiB | No | 330, 334 | 275, 276 |
| **4 MiB** | **Yes** | 321, 329 | 264, 265 |
| 16 MiB, with mimalloc told to return all memory at once (not adopted) | No | 286, 289 | |

With a budget of 16 MiB, a swap of one partition of 192 MiB each took the peak from 223 to 267.

**Wrong guesses.** We expected the peak to rise by little more than the budget. It rises by 20 to 80 MiB, and the last row shows that most of that is memory that the allocator keeps.
We then blamed the ends of freed buffers, but freeing those gains only about 10 MiB, which is near the noise. We infer that the rest is a partly used huge page beside each large buffer, and frames in each thread's heap.

**Checks.** The simulator judges both bounds from the frames alone, in every seed, with budgets from 1 KiB up, and down to 8 bytes in `sim/moves.rs`. A property test runs random patches, swaps and cycles in random orders.
`cli/tests/jobs/memory.rs` reads real workers' peaks around full swaps, with and without checkpoints.
With 12 partitions of 16 MiB it failed at a budget of 16 MiB, since it allows the peak to rise by 96 MiB. That case was dropped as the budget was lowered, and is now back.
In 20 runs of the same swaps at 4 MiB, with a load of 30 to 65, the peak rose by 66 to 86 MiB. In four with checkpoints it reached 469 to 490 MiB, of 522 allowed.

## What the allocator keeps

That test later failed once, with a rise of 102 MiB. These are eight runs of its swaps for each build, side by side, in debug builds at a load of about 55.

| | Rise of the peak, MiB | Workers' CPU-seconds |
|---|---|---|
| Before | 74 to 91 | 2.8 to 3.9 |
| The allocator collects after each large buffer (the commit "Collect the allocator's free memory...") | 60 to 70 | 3.3 to 3.9 |
| **It keeps nothing while a partition of 2 MiB or more is being sent** | **40 to 45** | 3.3 to 4.3 |

The last costs about a sixth more CPU during a move, and was chosen since a worker that runs out of memory costs a rollback.
Turning off huge pages gave 42 to 51 in three runs, but would take them from the fields too.
