# Automatic tiles: choose partitions once, and divide launches as they run

**Problem.** On 56 shared machines the ocean ran at 0.46-0.58. Its hottest tasks take 4 ms of a 5 ms stage, so a halo that takes
1.5-3 ms is always late ([giving-way.md](giving-way.md)). Cutting tiles 2 x 2 by hand gave 0.61-0.74, and computing edges first
0.63-0.73. Users should not have to do either.

## What was chosen

1. **Tile counts are chosen once,** by the client, from the grid, the job's cores and the round trip between its machines. They are
   logged as an ordinary grid, so placement, checkpoints, moves and exports needed no change. A core gets three tiles, rising to nine
   at a round trip of 0.9 ms. Cost is not known when a grid is declared, so the rule bounds its regret instead: one more tile costs about
   100 µs in Python, and is added only for each 100 µs of round trip that the core might otherwise wait.
2. **Edges go first** in a tile that takes over a quarter of a stage, while its worker's cores wait for halos over a tenth of the time, and
   while the edges cost under a quarter of the task.
3. **Cores share a tile as bands** if it alone takes over 1.25 stages. (Bands were [removed later](live-moves.md).)

The last two are each worker's own decision from measured times, made anew for every launch. The constants are in `protocol/src/grain.rs`.

**Parts always run on copies.** A copy is laid out like any tile, so no kernel interface changed, and a kernel that writes in place cannot see
another part's results. Edges are computed *twice*: once on copies, only to be sent, and again in the whole task. That wastes a strip for each
remote side, but the tile is written by one ordinary run, reductions are not affected, and comparing the two results is a free test of the kernel.

**Rejected on paper.** *Logged re-tiling after a few measured steps* would let cost choose the counts. But uploads, fetches, output chunks and
checkpoint packs all name partitions, the driver runs thousands of statements ahead, and a worker's schema only ever grows. *Running the interior in place,*
without repeating the edges, needs views with uneven margins in three languages, and loses the comparison.

## Evidence

**Projected,** by a task-by-task model of the 56 noisy machines, with compact placement (mean of three seeds):

| Tiles a core | 2.5 | 3 | 6 | 8 | 10 | 15 |
|---|---|---|---|---|---|---|
| Whole tasks | 0.57 | 0.61 | 0.77 | 0.81 | 0.82 | 0.81 |
| Edges first, as built | 0.70 | 0.74 | 0.81 | | 0.82, in hot tiles only | |

(At 2.5, tiles were 32 cells wide; elsewhere edges assume 64. Computing all edges first and in place gave 0.80 at 2.5.) So finer tiles do most on a slow
network, and edges matter where tiles must stay coarse.

**Real,** 24 separate machines, 16 MiB, 1,000 steps, one run each, with noise of about five points: goodput 0.685 and efficiency 0.742 with automatic
tiles (1,928 of them), against 0.549 and 0.609 with fixed ones, and 0.568 and 0.610 for commit 80b0278. The loss to the network fell from 0.28 to 0.08. What is
left is imbalance (0.15) and time beyond the declared (0.07). That is 1.21 times the old job; **the aim of 0.75 and 1.4 times was not met in that run.**

**The spinning ocean on a quiet host,** three runs each, by `bench/grain/compare.sh`. Efficiency, and in brackets the goodput of these short runs:

| | 80b0278 | Fixed tiles | Automatic |
|---|---|---|---|
| Real: 3 workers x 8 cores, 600 steps | 0.966-0.971 (0.945-0.959) | 0.941-0.972 (0.929-0.956) | 0.943-0.957 (0.924-0.936) |

| Emulated: 28 x 8 cores, delays with a median of 1.15 ms | 80b0278 | 2.5 tiles a core, edges first | 6 a core | Automatic, 10 a core |
|---|---|---|---|---|
| Efficiency | 0.50-0.52 | 0.63-0.73 | 0.46-0.54 | 0.45-0.54 |

The fine tiles lose there, unlike on real machines and in the model. One thread relays all 28 workers' packets, and we suspect that it was saturated,
but did not confirm that. With 14 workers and all times doubled (busy host, one run each), fixed tiles gave 0.56, and 2.5, 4, 6 and 10 tiles a core gave 0.68, 0.76, 0.79 and 0.75.
**Whether six tiles a core beat nine on real machines is open.**

**Real kernels** on 8 cores, in milliseconds a stage: the median of three runs, which differ by up to a factor of two. `e` allows edges and bands.
All grains gave the same bits. The first five rows are from a quiet host that ran three of these at once, and the last two from a busy one.

| Kernel | Network | 1 a core | 1e | 3 | 3e | 9 | 24 | Automatic |
|---|---|---|---|---|---|---|---|---|
| Memory-bound C, 512² x 40 | Loopback | 8.9 | 10.9 | 7.8 | 8.0 | 7.1 | 8.4 | 8.2 |
| NumPy, 2048² | Loopback | 26.3 | 21.2 | 16.9 | 12.7 | 10.9 | 13.3 | 11.6 |
| NumPy, 512² | Loopback | 1.4 | 2.0 | 1.0 | 2.2 | 1.9 | 2.6 | 1.7 |
| C with a costly corner, 192² x 40 | One worker | 4.6 | 2.8 | 2.5 | 1.6 | 1.7 | 2.0 | 1.5 |
| Memory-bound C, 192² x 40 | Delayed | 4.8 | 4.1 | 4.5 | 4.6 | 4.8 | 4.6 | 4.2 |
| Memory-bound C, 512² x 40 | Delayed | 15.1 | 12.5 | 10.7 | 9.7 | 9.3 | 9.2 | 10.8 |
| NumPy, 2048² | Delayed | 24.8 | 25.5 | 15.6 | 12.8 | 10.0 | 13.6 | 12.5 |

Bands cut the costly corner's time by over a third. The automatic choice is within a quarter of the best, except for the small NumPy grid. There
calls cost more than arithmetic, and it takes 1.7 times as long as the best count: that is the price of choosing before cost is known.

## Refusing kernels that depend on their rectangle

Whatever names a partition is refused by the model's checks. The rest can only be sampled: launches 0, 1, 4, 16 and so on, and then every 1,024th,
are also run on parts and compared. Three details make the sample count.

- A float subtotal is exact while a field is zero, so values prove nothing. The *number* of terms must add up over the parts, and a subtotal's never does.
- Parts include the strips that edges use, meet at an odd index, and are told another tile's number.
- Parts that are all land must not change a reduction, since other tilings would leave them out. A minimum or maximum that land merely ties can still pass.

## Wrong guesses

- We expected edges first to replace fine tiles. In the model it recovers half as much when only remote halos leave early, because hot tiles also wait for their local neighbours.
- Parts were first told that their partition was 2³² - 1. A C kernel that indexed a table with it would have crashed instead of being refused.
- "A check costs about one task" is false for a kernel that touches little of a large field. Checking every tile made a one-step run with 16 MiB a tile take 0.55 s,
  against 0.08 on fixed tiles (busy host). On large grids the tiles now take turns.
- The benchmark's first kernel changed one column in 16, and its cache misses cost two points of goodput. It now changes one in 64.
