# The main job on one quiet host, and with small tiles

## Time that was charged to `control`

**The problem.** Four workers of five cores, with 1.4 GiB each, had a goodput of 0.88 under commit 82057b98, and 7 to 8% went to `control`. The aim is 0.95.

    bench/quiet_host.py target/release/stencil --grid 10x7 --state-mib 119 --steps 3700 --seed 6

**The cause is the disk that the log shares with the stores.** That script times a small sync ten times a second. With no save, none took over 10 ms. During 82057b98's saves, 62 to 120 took over 0.1 s, and the worst 0.3 to 0.6 s.
Workers held three grants, which is 0.48 s, and a new one needs a commit. The horizon was meant to cover four trips through the log, but it followed their mean, which quick writes between the stalls kept low.
Commit 80b0278 did not read its copies back, which halves a save's traffic to the disk; we did not time its syncs.

**The estimate now rises to any slower write at once,** and falls by a sixteenth for each later one. To grant a fixed 2 s ahead during saves would have delayed every patch, also where the log has a disk of its own.

## Needless pauses

- **The forecast went by the fullest machine.** But other machines pass its pieces on. On 29 real workers that rule gave 40 to 60 s, for saves that took 20 to 38. Here the balancer's first patch put 15 tiles on one worker,
  which tipped the first save into a pause of 12 s. The forecast now uses the mean share, or half of the fullest if that is more.
- **A restart for a patch did not restart the interval.** On real machines the first save came 60 s after the job's start, although it had dropped its work at 7 to 21 s.

## Measurements

**Real,** on a virtual host of 32 cores with one disk. The commits took turns, and their digests were equal. Each figure is one run.

| | 82057b98 | The other |
|---|---|---|
| 2,800 steps, against 97e08a27: goodput | 0.783, 0.920, 0.927 | 0.950, 0.783, 0.946. Only the second lasted until its first save, and paused for 12 s |
| 3,700 steps, against f331675c, which has these changes: goodput | 0.844, 0.907, 0.821 | 0.928, 0.870, 0.853 |
| ...charged to `control`, % | 5.4, 3.5, 7.0 | 2.3, 3.3, 0.7 |
| ...the first save, s | 31, 24, 32 | 26, 35, 16 |
| 1,750 steps with a cap of 30 s, against e40ef98a: goodput | 0.477, 0.557, 0.475 | 0.450, 0.531, 0.474 |
| ...its one save, s | 41, 29, 43, partly beside the job | 38, 25, 30, all paused |

Other tenants held up the host in the third pair of 3,700 steps. The changes were not timed apart.

**With a cap of 30 s, today's code is still up to 6% slower in each pair.** Its saves were shorter, so [pieces](saves-in-pieces.md#on-one-host) are not the cause. But 82057b98 began its first save beside the job, and so ran for about 10 s of it.

## What stands in the way of 0.95

- **With no save at all the job gets 0.95.** Its steps take 20.3 ms against 19.7, and it needs 1 s to start. So the aim leaves nothing for saves in a run of this length.
- **The disk.** A save writes 18 GB and reads them back, which took 12 to 38 s on these hosts. Above 30 s two saves do not fit in the cap, and the job must stand still for some of each.
- **A cheap save of 26 s beside the job makes it pause for the next,** since that is over 0.4 of the cap. The save had cost 4% of the time, and pauses cost 18. We tried a limit of half the cap once the cost is measured.
  Saves then follow each other with no gap, which [the schedule promises not to do](pausing.md), so it was not kept.
- **The horizon may use only a quarter of the room that the cap has left.** So it shrinks towards the end of a long save, when the log is still slow.
- **At a cap of 30 s the job never tries saving beside its work,** since a pause of 12 s is 0.4 of that cap. The main job on separate machines has the same ratio, and a trial there is ruinous. Nothing that the schedule measures tells them apart.

## Why 80b0278 was faster with 16 MiB a tile

On 32 real machines, with a save every 20 s, it had a goodput of 0.26 against 82057b98's 0.17, in one pair whose logs were not kept. Both spread such a save over 4 s, so the schedule is not the cause.
We ran that row on 12 stand-in machines, one of which had 48% of its CPU stolen. These figures are **emulated**, on a crowded host, with equal digests.

| Seeds 1 and 2 | 80b0278 | 82057b98 | 97e08a27 |
|---|---|---|---|
| Goodput | 0.296, 0.314 | 0.255, 0.261 | 0.335, 0.290 |
| A typical step, ms | 58, 60 | 71, 66 | 50, 62 |
| Charged to saves and moves, % | 18, 10 | 13, 17 | 5, 11 |
| What it did about the sick machine | One patch, within 2 s | Four patches in 18 s; or nothing | Emptied it after 4 s |

**So the difference is in the steps, and we infer that it is the balancer's.** On 29 calm real machines the two old commits were later level, at 0.50 to 0.54. The older one took a machine's speed from its first second, and relieved it at once. The later one waited for proof.
Today's saves run beside such a job, and cost it least. The schedule tries a pause once a save takes about a third of the pace. A faster row therefore needs a better choice of machines, and no other schedule.
