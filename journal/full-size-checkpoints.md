# Checkpoints at 2.5 GB a worker

Since this was written, [large saves are striped, the throttle paces evenly, and a job pauses whenever that is faster](striped-checkpoints.md).

**Problem.** Everything had been tuned at 16 MiB a partition. At the real 119 MiB, outside measurements found that the ring's goodput on
8 machines fell from 0.87 to 0.375. It saved back to back, lost about 14 s each time, and its account blamed the network.

All figures are **real**, on shared virtual machines of 8 cores whose traffic passes through tunnels on those same cores.
A machine sends 200-330 MB/s at most, and the worst of eight often loses 10-40% of its CPU. So differences under about five points mean nothing
unless they repeated. The runs are in `bench/results/full-size.jsonl` in commit 46e52b2 and `checkpoint-floor.txt`, and every digest matches the reference run.

## The floor is 6.4 s, and it is the network's

`bench/checkpoint_floor.c` moves the same bytes over bare TCP and onto synced disks, beside the running ring. These trials moved half of a
checkpoint each, in 12 s, once or twice for each variant. The seconds lost are doubled here.

| Variant | Job seconds lost for 2,380 MiB a machine |
|---|---|
| Bursts of 256 KiB; of 1 MiB; of 56 KiB | **6.3** and, in a noisy moment, 11.5; **6.5**; 7.3 |
| Disks only | 0.6 |
| Network only | 8.2 |
| Half the rate; a quarter of it | 7.4; 9.0 |
| As fast as possible; the same on six streams | 9.1-10.6; 12.6 |
| One or two cores give up their CPU; the same with the copying pinned there | 8.1-8.3; 6.7 |
| Cores not pinned | 9.4-10.6 |

So the cost is nearly constant for each byte sent, until the link saturates. Going slowly saves nothing, and the disk is almost free.

## What a checkpoint costs now

| Design | A save takes | Job seconds lost |
|---|---|---|
| 80b0278 (measured outside) | 23-28 s | about 14 |
| **A throttle that allows 4 times the least round trip**, with a deadline of 24 s | 22-24 s | **7.4-8.2** in calm periods; 8.7-9.4 for the first; up to 14 in noisy ones |
| The same with a deadline of 75 s | 75 s | about 9 |
| A throttle that allows 8 times the least round trip (16f8abd) | 20-24 s | 8.3-10; 10-11 for the first |

That is 1.2 to 1.3 times the floor, where the target was 1.5. The changes were not timed apart:

- **The throttle** (`transfer/throttle.rs`) follows the connection's queueing delay, so it needs no rate to be tuned for each network, and halos do not
  wait behind it. A deadline is its floor. On these machines delay is so noisy that it mostly runs near that floor. It has not been timed on a fast network.
- **Fewer system calls.** TLS read the socket 4 KiB at a time, and bursts were 56 KiB. The writer and the stores now use about 10 core-seconds, down from 15.
- **Copy on write reuses the previous snapshot's memory.** The first two seconds of a checkpoint run at 0.55, against 0.1-0.25 with fresh memory,
  which the first checkpoint still needs. The price is that a worker stays at twice its state, where before it only peaked there.

We then switched ten settings every three seconds under continuous saves (6d8c780): lower priorities for the stores, a parked core, other
bursts, cores that stay awake, and halos that leave sooner. That run met a noisy period, and none beat the defaults, at a mean efficiency of 0.505 against 0.41-0.51.

## Under a cap of 60 s

Work done during a save is unsaved until the *next* save ends. So with saves of 23 s the interval is at most 36 s, and 8 s of it are lost.
That bounds the ring at about 0.71 here. The old margin, half the time to save, made the interval 19 s. The cap is enforced anyway, so a late save costs only its
lateness, and the margin is now whatever 1% of the job buys.

The other design is to run for the whole cap and then pause for the save, which takes 17-20 s on idle machines. Three groups of eight machines ran each in turn:

| Ring, 6,000 steps: goodput (checkpoints saved) | Group A | Group B | Group C |
|---|---|---|---|
| Pause whenever that is faster (3b5419e) | 0.650 (3) | 0.660 (3) | 0.744 (2) |
| 80b0278 | 0.471 (10) | 0.328 (12) | 0.502 (9) |
| **Pause only if two saves do not fit in the cap** (f6cea9a) | 0.713 (4) | 0.533 (3) | 0.620 (5) |
| The last over 80b0278 | 1.51 | 1.62 | 1.24 |

**The targets, 0.65 and 1.6 times, are each met in one run of three.** Groups B and C were noisy during the last row, and 80b0278 did better
here than it had outside. The first row may well be the faster design, and a run flatters it, since its last minute is never paid for. We chose the last because a job that can keep its cap
while it runs should not freeze for 18 s in every 78, and because its saved checkpoint is then under a minute old by the clock too.

**Not taken:** counting a slowed second as less than a second of progress. The interval would be 50 s and goodput about 0.76 (projected). But the gain would come from
reading the user's limit more loosely, by an estimate that can be wrong.

**Without a cap that the user set,** the schedule aims for a minute only while that costs under 3%, and never holds the job back. A checkpoint every 200 s gave:

| Goodput (checkpoints saved) | Group A | Group B | Group C |
|---|---|---|---|
| Every 200 s, 27,500 steps | 0.879 (2, and a third under way) | 0.799 (3) | 0.878 (3) |
| None, 5,000 steps, before and after | 0.912, 0.838 | 0.859, 0.900 | 0.895, 0.901 |
| Lost against their mean (target: 7%) | 0%, or 4% against the better | **9%** | 2% |

## The ocean on 24 machines

The first try (16f8abd) was cancelled after seven minutes, and showed what the ring could not. **Balancing the ocean's load unbalances its bytes.** Workers held 1.4 to 4.0 GB, a save
lasts as long as the fullest machine needs, and saves took 62-82 s. Three changes followed: the balancer prices uneven state, the ring of copysets
is reordered so that large states do not share disks, and one save that is too slow for the cap is enough to make the job pause for the next.

These runs have 486 partitions of 119 MiB, 5,500 steps, a spare and a cap of 60 s. The times of the faults were picked by hand.

| Commit | Destroyed | Goodput (saves) | Rollbacks | Until tasks ran again | Lost with the replay | Sum of workers' peaks, over the state |
|---|---|---|---|---|---|---|
| 9ddd2da | The spare, as a save began | 0.315 (5) | 0 | | | 2.1 |
| 9ddd2da | A worker | 0.329 (8) | 1 | 7 s | 39 s | 2.3 |
| bebd1f3 | A worker | 0.293 (4) | 1 | 10 s | 47 s | 2.2 |
| 1118fa2 | A worker | 0.333 (4) | 1 | 6 s | 34 s | 2.1 |

No rollback came without a fault, and no checkpoint failed. A worker whose share does not change peaks at 2.08 times its state. The sums add peaks from before and after partitions
moved, so they overstate any one moment, but they do not show the target of 2.2 met. Restores now use four streams and four threads, and a worker reads its own disk in 2-4 s.

**Two runs missed the 20 s that a destroyed machine may cost beyond the replay.** Losing the spare held the job back for 40 s, most of it a grace for a copy that could no longer come.
In the last run a checkpoint began seven iterations after the rollback, because a new attempt seems to have no state until its workers report.
Both are fixed and have tests, but neither fix has been timed on machines.

**Goodput is poor.** Saves take 25-55 s there, and a cap of 60 s takes a third of the job. We did not run 80b0278 on these machines; outside, it gave about 0.18 on the ring.

## The account of lost time

It charged only idle time in a checkpoint's first second, and a tenth of task time. Now it compares every stretch with a checkpoint in flight against the last half minute without one, and sets
stretches that were faster by chance against those that were slower.

| Share lost to checkpoints | Cap: A | B | C | 200 s: A | B | C |
|---|---|---|---|---|---|---|
| By the account | 0.19 | 0.33 | 0.29 | 0.05 | 0.04 | 0.04 |
| By the runs without any | 0.19 | **0.39** | 0.31 | 0.00 | 0.09 | 0.02 |

Five of the six agree within 5 points. Its figure for recovery was within 0.6 s of the gap in commits in all three rollbacks. Imbalance and the network were not switched off to check theirs.
One ocean run charged checkpoints with nothing: its partitions moved until the first one began, so it had no calm second. Stretches with moves now stand in (1118fa2).

## Wrong guesses

- We expected the copying threads to displace tasks, and a parked core to be the cure. It gained nothing.
- We expected a gentler pace to be cheaper. It only makes the save longer, and under a cap that costs the interval.
- We loosened the throttle to shorten saves. They became 3 s shorter and 2 s dearer, which is a net loss.
- We judged the design on the ring, whose partitions never move.

## Not tried

Writing the local copy without TLS, which might save a tenth of the cost. Touching the snapshot's memory before the first checkpoint, worth about 1.5 s once.
Giving slow machines fewer copies. Local recovery was [deleted](local-recovery.md) on its figures at 16 MiB, and was not run at this size.

A save's measured time includes the wait for workers to reach its order. So a job with a cap and very long iterations may be told that a small state is slow to save.
