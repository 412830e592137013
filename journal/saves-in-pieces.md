# Saves in pieces

## The problem

On 250 machines, saves took 78% of the main job's time. Half of the machines had finished after 34 to 40 s, and the acknowledgement came after 111 to 178 s
([the table](where-the-time-goes.md)). Every machine sent a fixed third of its state to each of three fixed pairs, in step, so a save lasted as long as the worst link or disk needed for a full share.
The last commit with those stripes, and with the ring's balancing, is 82057b98. A bare prototype with no cipher, local copy or syncs was 2.2 times as fast when fast machines took pieces from slow ones.

## The design

- **The leader allows sets, and the worker chooses among them.** An order names seven stores and up to 27 sets of three, as bit masks. The leader has already left out the sets that one zone or a preemption would take, so the worker knows nothing of zones.
- **The worker's router makes every choice** (`transfer/router.rs`), also of which store passes a piece on. In the prototype the first holder chose. With one place that knows every copy of a piece, a late or failed copy is replaced in one step,
  stores keep no duties that a crash could lose, and the simulator runs the same code.
- **Nothing that decides safety changed.** The leader still counts only what stores report, has each copy read, and takes the confirmation. It merely makes no repairs of a save in pieces while new copies keep arriving, and blames no store for a piece that went elsewhere.
- **A piece is whole packs,** so the format on disk is unchanged, and a piece of the main job is one tile. That is what a move needs, if a holder is to become the next owner.
- **Only large fields are cut.** Cutting every field by tiles would give a model with 40 fields 800 packs a worker. Each field gets shards in proportion to its size, and small packs travel together.
- **The number of pieces is the square root of the state over 2 MiB.** With pieces of a fixed 2 MiB, a state of 64 MiB would pay for 96 connections and 192 syncs. That was reasoned, not measured.

## What each rule gains

These come from a throwaway fluid model that ran the production router: 32 machines with 20 pieces of 125 MB, rates drawn from those measured during real saves (60 to 400 MB/s, median 245), shared fairly among transfers.
Each figure is the mean of six draws. The bound is the larger of the mean rate's time and the slowest machine's time for its own state once.

| Seconds for a save | One rate for both directions | The same, with uneven states | A rate for each direction |
|---|---|---|---|
| The bound | 22.3 | 22.4 | 35 |
| **As built** | **29.4** | **30.5** | **38.4** |
| Without passing on | 41.3 | 42.3 | 70.1 |
| Without refusals | 33.6 | 35.7 | 38.7 |
| Without second tries of late copies | 29.9 | 30.7 | 38.2 |
| With four transfers at once, not six | 29.7 | 32.0 | 37.7 |
| With two | 34.4 | 38.3 | 41.5 |
| Comparing time left, not bytes left (not built) | 28.1 | 29.5 | 36.6 |
| With pieces a quarter as large (not built) | 26.6 | 27.9 | 36.1 |

Passing on is most of the gain. Second tries gain nothing among links that are merely uneven; they are for a slow or hung disk. Among equal machines a save takes 1.01 times the bound, and 1% more bytes are sent.

## On stand-ins

Sixteen stand-in machines on one busy host, with the recorded stolen times, uneven links and one slow disk: a paused save took 9.3 to 10.7 s, against 14.0 to 19.0 for 82057b98. That is four saves each, with an early build.
With one disk of seven at 6 MB/s, goodput was 0.85, and 0.86 with sound disks, in one run each. That disk had halved 82057b98's.

## Wrong guesses

- **A slow worker sent its last third copies itself.** Its own link was free at the end, and was asked first. Now stores are asked first, and a worker that is being helped keeps its link for pieces that nobody else has.
- **Counting the local copy in the backlog** would have made machines with fast disks seem ahead, and be refused by all. Only bytes for other machines count.
- **The pause for halos' memory waited for particular buffers,** which pieces may send last. It now counts any that are released.

An independent tester (a model) found four more on real processes:

- **Disks of the documented size filled for good.** With 6.3 times the state, pieces that are placed greedily leave gaps. One disk overflowed, was left off the ring, and the rest then never had room.
  Refusing at half of the disk cannot prevent that. Now a store with under eight times the state refuses whatever it may, and if all do, three fixed sets take the pieces in turn.
- **The leader repaired saves that were going well.** Six transfers that share a slow link all end together, so no copy was reported for longer than the grace. At 30 Mbit/s a save took 18 to 24 s, against 8. Stores now say twice a second that pieces are arriving.
- **A tiny piece set the typical time,** so every large one seemed late and was sent twice. That doubled the same save. Only pieces of at least half the mean size are timed now.
- **Dropped transfers piled up on a slow disk,** 129 in 100 s, since it went on writing what each socket held. A dropped transfer now resets its connection, and the store looks for that before each chunk.

The simulator then found that the number of main sets was counted with the machines that had been left off the ring, which made a worker panic on a ring of seven with one left off.

## What is left

- **A slow link must carry its own state once.** At 60 MB/s that is 40 s. Only giving that machine fewer tiles, or fewer bytes, helps.
- **Files and syncs grew with fields,** since a pack had one field. [Bundles](bundles.md) have since ended that.
- **The manifest names the seven stores that a pack could go to,** not the three that it went to. A new leader that must wait for a lost pack therefore names up to seven machines.
- Readings are now [renewed meanwhile](fresh-readings.md).
- **Uneven states on small disks.** The ring is no longer ordered by size, so each disk gets its own state and a third of six neighbours'. Nobody has tried that with very uneven states.
- **A few equal, slow links are slower than with stripes.** On four machines with 120 MiB each and 100 Mbit/s, a save took 26 to 30 s against 23 to 24, and the first passed its limit of 30 s and was repeated. [The busiest link carries a fifth more](pausing.md#two-regressions-of-saves-in-pieces). On seven at 30 Mbit/s it took 9.5 s against 7.4 to 8.3.
- **Nothing names a slow disk** that saves go round.

## On separate machines

**The question.** Stand-ins have no tunnels on their cores and no crowded hosts. On 32 separate machines with 2.4 GB each, does a paused save take 0.6 of 82057b98's time, and how near is it to the bare prototype?
Does the main job's command print its table there, with the reference's digest? Fewer machines would seldom include a sick one.

Three of the machines were controllers, and 29 were workers of 8 cores. The rows are in the order in which they ran, within 35 minutes. Each figure is the seconds from a save's order to its acknowledgement.

| Run | Saves | Acknowledgement over the median machine's finish |
|---|---|---|
| 82057b98, saves only | 58, 68, 62, 42 | 1.5 to 2.7 |
| Pieces, saves only | **30, 30, 25, 26** | 1.15 to 1.29 |
| The bare prototype | 26 | |
| Pieces, the main job | **27, 26, 34, 26, 34** | 1.11 to 1.37 |
| 82057b98, the main job | 53, 47, 57, 54, 46 | 1.9 to 2.5 |
| 82057b98, saves only | 70, 68 | 1.9 to 3.1 |
| Pieces with the tester's fixes, saves only | **25, 30, 26** | 1.19 to 1.34 |

The medians are 26.9 s and 57.3 s, a ratio of **0.47**, and 0.52 within the main job. That is 1.02 times the prototype, which ran once, and the worst save took 1.28 times its time.
The median machine finished after 21 to 26 s, against 23 to 37. The acknowledgement came within 1.25 times that in seven saves of twelve. In the two that took 34 s, it followed the last byte by 2 and 5 s; we infer the second reading of packs that were 30 s old.
All three runs of pieces and the main job of 82057b98 gave the reference's digest. Its two runs of saves only were stopped at their time limits, so they have none.
[The table of where the time goes](where-the-time-goes.md#after-saves-in-pieces) has the main job.

## On one host

A virtual host of 32 cores, whose stores all share one disk. The figures are goodputs of three pairs in turn, with equal digests. Other tenants held up the host during 82057b98's first turn, in brackets.

| | 82057b98 | Pieces |
|---|---|---|
| Seven workers with 16 MiB a tile, and a save every 10 s | (0.32), 0.90, 0.83 | 0.84, 0.87, 0.90 |
| Four workers with 119 MiB a tile, and a cap of 30 s | (0.56), 0.62, 0.65 | **0.61, 0.56, 0.49** |

**So pieces seem to be slower where one disk is the limit.** Saves took 36 to 49% of the second job's time, against 32 to 39%. Both used the same CPU time.
[No more bytes are written](pausing.md#two-regressions-of-saves-in-pieces). Each worker now keeps up to 15 transfers open, against 6.
