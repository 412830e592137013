# Checkpoints follow the last few failures

**Problem.** A job of 800 MiB whose machine was replaced every 20 to 30 s saved nothing and committed nothing for 228 s. Its saves were spread over 24 s, whatever the rate of failures,
and each rollback discarded the pending one. The estimate of that rate weighed 15 minutes of presumed calm, so after seven failures 25 s apart it assumed one every 159 s.

## The estimate

| Option | Verdict |
|---|---|
| A weaker presumption | One early failure would make a large job save back to back |
| The mean of the last three gaps | After hours of calm it needs four failures to see a wave, which is 100 s with nothing saved |
| **The least mean of the last one, two or three gaps, if that is below the long-run estimate** | Chosen. The second failure shows a wave. It errs low, which costs only its square root in the interval |

Only the last was built. The time since the latest failure replaces the oldest gap once it is longer, so the estimate recovers. Rollbacks within 5 s count as one failure.
A new leader reads the times from the job's events.

The estimate sets the Young/Daly interval, and limits a save's deadline to a tenth of itself. Work done during a save is lost with the next failure, so that tenth is the share of
the job's time that pacing can cost; we first meant to allow a fifth. The first save after a rollback is not paced at all. A capped job no longer pauses for its saves if failures are
less than two caps apart, since it would seldom reach the pause. These changes were not timed one by one.

## Measurements

**Real** processes with sleeping tasks, a debug build, one worker on five machines, and nine failures (`bench/churn.py`). Each row is one run. The host had 32 cores, and other work
overloaded it, so every pace is rough. *Steady* figures begin with the third failure.

| State | Host's load | Pace kept | Longest stall | Steady pace | Steady stall |
|---|---|---|---|---|---|
| 80 MiB on each of ten workers, before | | 14%, 24% | 180 s, 148 s | | |
| 80 MiB | 75-160 | 64% | 12 s | 65% | 9 s |
| 800 MiB, before, with and without a cap | | 0.1%, 0.2% | 228 s, 205 s | | |
| 800 MiB, a cap of 60 s | 75-120 | 43% | 50 s | about 56% | not recorded |
| The same | 75-160 | 25% | 76 s | 32% | 26 s |
| The same, with six failures | 170-340 | 21% | 68 s | 30% | 25 s |
| The same, beside it, with no cap | 170-390 | 14% | 68 s | 20% | 48 s |
| 2.4 GB, no cap, stores in memory | 150-190 | **2%** | **102 s** | **3%** | **102 s** |

**The target of half the pace at 2.4 GB is not met.** That run saved three times in nine failures. An earlier one, at a load of 80, was cut short by a mistake in the script. Between its second
and fifth failures it saved five times, and its checkpoint advanced by 1,129 steps in 81 s, about a third of its pace. Saves run at a low CPU priority even when they are not paced, and we infer
that the overloaded host starved them. It must be measured again on a quiet host.

**The first stall is long.** The first failure undoes what the calm schedule allowed, about 25 s here, and the second comes before that is replayed. Only a dearer calm schedule could shorten it.

With the recent estimate and the unpaced save taken out, the model below keeps 15% of its pace with saves of 3 s, and stalls for 117 s. The simulator's first test of churn passed even so,
because its partitions are tiny and so its saves were cheap. Its workers now report 800 MiB each, and the old rules then keep 10% of the pace and stall for 102 s.

## With cheaper saves

Release builds with [cheaper saves that keep their priority](cheap-saves.md). Each row is one run, with all stores on one disk unless it says otherwise.

| State | Failures | Host's load | Pace kept | Longest stall | Steady pace | Steady stall |
|---|---|---|---|---|---|---|
| 800 MiB, no cap | 6 | 65-240 | 26% | 67 s | 38% | 20 s |
| The same | 5 | 135-280 | 37% | 61 s | 61% | 11 s |
| 2.4 GB, no cap, stores in memory; cut short by our time limit | 7 | 110-260 | 31% | 65 s | 44% | 16 s |
| 2.4 GB, a cap of 60 s, on a quiet machine | 6 | 9 | 23% | 66 s | 34% | 16 s |

**The target is still missed.** The job now gains ground between every two failures from the second on. With stores in memory, a save was acknowledged about 3 s after it began. Each failure also
costs 3 s to notice. On the quiet machine there were only nine saves, and we infer that its one disk, which writes and reads all three copies, was the limit.

The long stall is always the first. The job loses 24 s of work or more, and its next save is not due before the second failure, so it replays that twice.

We guessed that an earlier first save after a rollback would shorten that to about 40 s. A **model** refutes it. It drove the real schedule with 2.4 GB, a cap of 60 s, saves of 3 s and 4 s to recover,
and struck first at twelve times 5 s apart. Each cell has the least, the median and the longest of those stalls.

| The second failure comes | As it is | With the first save after a quarter of the interval |
|---|---|---|
| Never | 29, 47, 59 s | 29, 47, 59 s, and one more save |
| After 20 s | 58, 85, 110 s | 45, 70, 105 s |
| After 25 s | 62, 88, 100 s | 63, 89, 112 s |
| After 30 s | 37, 96, 117 s | 39, 98, 119 s |

So it is not built. One failure alone breaks a bound of 30 s, since the job must repeat what its cap let it lose. To keep that bound, the calm schedule would have to lose less.

## Snapshots in a neighbour's memory

A failure costs the time to notice and restore, one save, and half an interval. This is a **model** (`churn` in the schedule's tests), with 4 s for the first part and an interval of about 10 s:

| A save at full speed takes | 2 s | 3 s | 5 s | 8 s | 12 s | 20 s |
|---|---|---|---|---|---|---|
| Pace kept | 52% | 52% | 47% | 28% | 9% | 1% |
| Longest stall | 16 s | 16 s | 19 s | 35 s | 70 s | 199 s |

The guess at a save's cost has since been limited by its measured time, which shortens the interval for the quick ones. So the target needs saves of at most 4 or 5 s: 500 MB/s from each
machine to each of three disks.

A snapshot in a neighbour's memory needs one copy and no disk. By calculation:

| Network | Three synced copies | A snapshot | Pace with snapshots back to back |
|---|---|---|---|
| 1 Gbit/s | 19 s or more | 19 s | None. The restore alone takes 19 s |
| 10 Gbit/s, disks of 250 MB/s | 29 s, since each disk takes three states | 2 s | (25 − 5 − 2 − 1) / 25 = 68% |
| 10 Gbit/s, disks of 2 GB/s | 4 to 6 s | 2 s | 68%, against about 50% |

So snapshots decide the matter where the network is fast and disks are slow, and nowhere else. They also cost memory. A worker must keep its neighbour's last whole snapshot while the next arrives,
so it would need 4.1 times its state, against a promise of 2.2. And they need a second kind of rollback, to a position that is not saved.

**They are not built.** With fast disks, cheaper saves should reach the target with no more memory, and that work comes first. With slow disks the target cannot be met without them.

## The first failures of a wave

The stall of 65 s came from three rules, none of which was about churn.

1. **A calm save was spread over 24 s, even where it could end in 3.** Work done during a save is unsaved, so even the best moment for a failure undid 24 s. [A slow save is no cheaper](striped-checkpoints.md#beside-the-job-an-even-pace-is-cheapest).
   Now the first save goes at full speed, and later ones take at most twice as long. Under a cap that also lengthens the interval.
2. **A guess could leave 200 s unsaved.** With no cap, the interval grows until saves cost 3%, and before the first save that cost was a guess from the state's size. Now the first comes within a minute.
3. **A replay saved nothing on its way.** One failure gave no rate, so the next save came a whole interval later. Now it comes after ten times its cost, which is one more save for each failure at most.
   This is the idea that the model above refuted. It gains little unless the saves after it are quick too.

This is a **model** (`a_calm_job_saves_seldom` in the schedule's tests), with 2.4 GB a machine, saves of 3 s that do not slow the job, and 4 s to recover. A wave is a failure every 20 to 30 s.
It begins at each of 40 moments of a job that has been calm for over three minutes, and a cell has the least, the median and the longest of those stalls. The rivals are in the commit "Count what a disk already holds when copies are shared out".

| No cap | Saves in ten calm minutes | Stall after one failure | In a wave |
|---|---|---|---|
| Before | 10 | 28, 49, over 90 s | 36, 94, 203 s |
| Only the first change | 8 | 7, 31, over 90 s | 20, 67, 193 s |
| Only the second | 14 | 28, 46, 64 s | 60, 94, 140 s |
| Only the third | 10 | 28, 49, over 90 s | 28, 91, 203 s |
| The first two | 12 | 11, 32, 59 s | 21, 68, 124 s |
| **All three** | 12 | 11, 32, 59 s | 14, 59, 101 s |
| And no pacing at all | 11 | 7, 31, 58 s | 13, 46, 113 s |
| And a young job saves after each quarter of its age | 17 | 11, 38, 59 s | 15, 66, 116 s |
| And aiming to lose 25 s, within the same 3% | 15 | 11, 30, 47 s | 14, 49, 89 s |
| And aiming to lose 20 s, whatever it costs | 47 | 9, 15, 21 s | 12, 18, 21 s |
| **A cap of 60 s** | | | |
| Before | 23 | 28, 40, 50 s | 39, 70, 105 s |
| **All three** | 12 | 11, 32, **59 s** | 14, 59, 101 s |

**So the bound of 30 s holds only for a wave that begins soon after a save.** The one design that always keeps it saves every 13 s for ever. At 1.2 s a save, that is 9% of a calm job against 2.4%,
to spare it about 40 s when a wave begins. That pays only if a new wave comes every ten minutes, so it is not the default. A cap of 20 s asks for it.

A young job's extra saves would help only if the wave came in its first minute, and every job would pay for them. Aiming for 25 s would raise the cost of every middling job to the full 3%.
Saves with no pacing [cost more](full-size-checkpoints.md#the-floor-is-64-s-and-it-is-the-networks) on a real network, which the model does not show.

**A fourth rule showed only with real processes.** On a host with a load of 110, a restore took longer than the interval of 11 s. The one save in six failures then held seven steps, and the job kept none of its pace.
Eight machines did the same, with one step in each save. So a restore now uses up at most half of an interval.

These are **real**, from `bench/churn.py` with 2.4 GB, no cap, six failures and stores in memory. Each is one run, on an overloaded host.

| | First failure, after the first save | Host's load | Pace kept | Longest stall | Steady pace | Steady stall |
|---|---|---|---|---|---|---|
| Before | At once | 110 | 0% | 157 s | 0% | 106 s |
| All four rules | At once | 90-140 | 35% | 23 s | 32% | 19 s |
| The same | 25 s | 45-140 | 27% | **87 s** | 40% | **37 s** |

**So half the pace is still missed.** In the second row, a failure took 3 s to notice and 5 to restore, and a save up to 8 s. That leaves about 9 s of 25.

## Questions for separate machines

On one host a save crosses no network, so its pace disturbs no halo. Eight machines of eight cores are about the fewest on which a save is striped over six links.

1. With 2.4 GB on each, does a first save at full speed cost a calm job anything?
2. What pace does that job keep while a machine is replaced every 20 to 30 s, and what limits its saves?

These runs are **real**, on shared virtual machines: the ocean on automatic tiles, with 19 GiB in all, 4,800 steps and a cap of 60 s. Each ran once.

**Calm.** Both builds paused for the first save, for 13.5 and 13.9 s, and so both wrote it at full speed. The new rules changed nothing there. Goodput was 0.70 before and **0.62** after.
The slower run lost five points more to imbalance, from before its first save, and three more to its second save.

**Under churn these machines gain no ground.** A machine sends about 550 MB/s, and the fullest must send 6.3 GB. So a save took 12 to 19 s in a pause, and 14 to 30 s beside the job. With 5 to 15 s for the restore, that does not fit between two failures.

| Six failures, 21 to 28 s apart | Longest stall | Steps saved during the wave | Digest |
|---|---|---|---|
| The first three rules | 100 s | 2 | The reference run's |
| All four, on slower machines | 137 s | 0 | None: we stopped it after 420 s |

Only [snapshots in memory](#snapshots-in-a-neighbours-memory), which send half as much, or a faster network could change that.

**The wave's end showed two more faults.** For 200 s after the last failure, the second job saved back to back at a third of its pace. It took a save to cost 5 s and not 14, since each rollback had made it forget its usual pace.
And the time between failures grew by only a third of the calm since. It now remembers the pace, and that estimate is never below the time since the last failure. Those two have tests, but were not timed on machines.
