# What a checkpoint costs between machines

This was at 16 MiB a partition. [full-size-checkpoints.md](full-size-checkpoints.md) replaces its fixed pace and its margin.

**Problem.** At 16 MiB a partition a checkpoint cost 1.3-1.5 s, every 41 s: about 3.5%, against an aim of 3%.

**How it was measured.** All real: the ring on four virtual machines of 8 cores, 20 partitions each, whose traffic
passes through tunnels on those same cores. A checkpoint's cost is the time that its stretch of the run took
beyond the pace just before and after it. Options took turns, checkpoint by checkpoint, within one run.
Other tenants took 1-7% of the CPU, and the worst figures come with the most of that. The switches were not kept.

## Where it goes

Two checkpoints of the old kind cost 1.15 and 1.13 s, which is 9 core-seconds of each machine:

| Core-seconds | For |
|---|---|
| 2.5-2.7 | The tunnels, interrupts and kernel threads, for 640 MiB each way |
| 1.2 | The store, for 960 MiB |
| 0.7 | The worker's writer |
| 2.0-2.4 | Cores that slept, waiting for delayed halos |
| The rest, about 2.5 | Not seen directly. Cores that poll while they wait count as busy |

A profile of the store and the writer has no peak. Waking threads takes about a quarter, the cipher and copies a sixth each, and hashing
a twentieth. Bare TCP between idle machines took 1.6-4.8 core-seconds for *half* these bytes, with bursts of 56 KiB to 1 MiB.

## Options

The seconds that each checkpoint cost. The second run came a quarter of an hour later, with cores that give way sooner, and no scrubber.

| Bursts | Spread over | And | First run | Second run |
|---|---|---|---|---|
| 56 KiB | 10 s | (as before) | 1.12, 1.34 | |
| 256 KiB | 10 s | | 1.60, 1.99 | |
| 256 KiB | 4 s | | 1.08, 1.05 | 1.17, 1.13, 1.21, 1.23 |
| **56 KiB** | **4 s** | | | 1.17, 1.08, 1.03, 1.15 |
| 56 KiB | 2.5 s | | | 1.69, 1.32, 1.10, 1.17, 1.37 |
| 256 KiB | No pacing | | 1.18, 1.41 | |
| 256 KiB | 10 s; 4 s; none | `SCHED_IDLE` | 1.25, 1.75; 1.09, 0.98, 1.19; 1.42, 1.11 | |
| 56 KiB | 4 s | Disk writes of 256 KiB | | 1.76, 1.25, 1.13, 1.35 |
| 56 KiB | 4 s | Disk writes of 8 MiB | | 1.68, 1.45, 1.06, 1.20 |
| 56 KiB | 4 s | *Nothing written to disk* | | 1.42, 2.39, 1.30, 1.17, 1.85 |
| | | *Only the copies on write; nothing sent* | 0.05, 0.09 | |

**Chosen: 80 MiB/s, up from 32.** No option makes a checkpoint much cheaper. But the interval is what the cap leaves
after 1.5 times the time to save, and that is why it was 41 s: we paced ourselves over 10 s. Saving in 4.8 s costs no more, and
makes it 50 s. The work that a failure undoes is much the same, half an interval plus the time to save: 30 s against 31 (projected).
The first interval is still 41 s, since it guesses at a slow disk.

The four checkpoints above come to **2.2%** of 50 s. A last run with every default, while 2-4% of the CPU was being taken,
gave 1.40, **1.78** and 1.21 s: **2.9%** on average and 3.6% at worst. So the aim is met, with no room on a noisy machine.
Every run's digest matches the reference.

**Wrong guesses.** I expected the copies on write, 20 stalls of 16 MiB, to be a large part. They are a fifteenth. I expected
the disk to delay packets, and leaving it out gained nothing. I expected `SCHED_IDLE` to use time in which cores wait, but they poll.
Reading the socket seldom, to save acknowledgements, saved none, and made bare TCP up to ten times slower.

**Not tried.** A tighter margin now that the cap is [enforced](lost-work-cap.md), which would give 53 s. Parity in place of
the second remote copy, which would cut the bytes but is not three copies. Compression: the benchmark's state is random.

## Restoring

The ocean on three of those workers and a spare, with about 300 MiB each. From the rollback to the first task that
was seen running took 0.9 s when a machine's processes were killed, and 1.3 s when a machine was destroyed, after its 3 s of silence.
The spare reads from every holder at once. The digest matched. That is small beside the replay, so it was left alone.

## On a saturated host

With 20 workers to a store and far more threads than cores, the first checkpoints failed: no connection was made in 8 s. A store shook
hands with all of its 60 writers on one thread of lowered priority. That thread now keeps its priority, and only transfers give way.
And the 8 s were meant to stop one holder from delaying the others, so they now run from when the first holder answers; until then it is 20 s.

160 emulated workers on 2 cores of a busy host (`bench/one_host.py STENCIL shape --machines 8 --steps 100
--options="--checkpoint-every 15"` under `taskset`), one run each: before, four checkpoints failed and none was saved; after, none failed
and two were saved. With 80 workers neither failed, and the first was saved after 56 s and 28 s. The two changes were not tried apart.
