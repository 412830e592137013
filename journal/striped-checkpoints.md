# Where a full-size save's time goes: the worst link

**Problem.** With 2.5 GB a worker and a cap of 60 s, the ocean ran for 60 s and then paused for 38. [The floor](full-size-checkpoints.md) for a save was thought to be 6.4 s
of lost time. Nobody had looked at a save machine by machine.

All figures are **real**, from 12 shared virtual machines of 8 cores, whose traffic passes through tunnels on those cores. Each table comes from one set of machines, and the sets differed.

## The diagnosis

We sampled each machine's network, disk and threads once a second during one pause of 36 s, timed each writer, and measured the bare network and disks beside that.

| Suspect | What we found |
|---|---|
| Disks | They write 3-6 GB/s, and were busy for 2-4 s of the 36 |
| Syncing, confirmation and the log | A writer's copies were synced within 0.1 s of its last byte. The acknowledgement came within a second of the last writer |
| Checksums, TLS and copies of memory | The writer used 3-8 core-seconds and the store 7-11, on machines that were 70-80% idle. A paused job copies nothing on write |
| The throttle | It does not act during a pause |
| Uneven state | 1.6 to 3.1 GB a machine. The two slowest machines were not the fullest |
| **The network** | **Nine machines had sent everything after 11-20 s, one after 25, and two after 36** |

One link carries 95-250 MB/s, and as little as 75 while its machine also receives. A machine can usually send 500 MB/s if it talks to three or more others. Each machine sent
its whole state over each of two links, in step, so the job waited for the worst of 24 links. The 6.4 s was the cost of a save *beside* a job, and was never a floor for a pause.

## First try: relays, which gained nothing

The two slow machines seemed to be short of outgoing bandwidth in all. So the leader timed each machine in each save, and had a slow one send its state once, to a quick
holder that forwarded it ("Relay the checkpoints of slow machines, and give the schedule all of the unsaved work"). Without relays a pause took 34 s, and with them 33, 34 and 35.
The slow machine now sent half the bytes, over half the links. We had generalised from three machines in one test, and should have varied the number of links first.

## Second try: more links

Seven routes took turns within one paused job, with 1.25 GB a machine ("Try striping a checkpoint over more links, sparing slow machines, and an even pace"; [raw](../bench/results/checkpoint-routes.txt)).

| Each machine sends to these places on the ring | Seconds until the last machine is done | Distinct sets of three |
|---|---|---|
| 1 and 2, as before | 15.2, 14.3 | n |
| The same, on three connections each | 11.2, 13.9 | n |
| Half to 1 and 2, half to -1 and -2 | 8.6, 9.9 | n |
| **A third each to 1 and 2, 3 and 4, 5 and 6** | **6.8, 8.8** | 3n |
| The same, and the slowest quarter of machines hold no copies for others | 9.3, 10.8 | 3n |
| The same again, and those also send through relays | 8.7 | 3n |
| A fifth each to five pairs | 10.5 | 5n |

Six links halve the pause, and need no measurement of any machine, so the first save gains too. Everything that used measured rates lost, and was deleted.
One assumed rate is left, `ASSUMED_BYTES_PER_MS`, and the schedule forecasts from its own timings after the first save.

The winner has three times as many copysets, so three times as many triple failures would lose data. We took its six links without that price. The places {0, 1, 3} have no
difference twice, so a machine that uses all three sets of that shape to which it belongs reaches six different machines, and there are still n sets.
Its links carry data both ways, as in the third row. That exact shape was not in the trial.

With striping forced on, the simulator's sweeps and the fault tests of disks passed. On eight stand-in machines, two were killed during a striped save, and the digest matched.

Small checkpoints are not striped. They are not short of bandwidth, and would only have three times the packs.

## Beside the job, an even pace is cheapest

The throttle sent as fast as round trips allowed. In the headline job (330 MB a machine, every 20 s) quick machines were done in 2-5 s and slow ones in 10. The job goes at
the pace of its most disturbed machine, so it paid first for the quick ones and then for the slow ones.

| Pace | Steps in each 20 s, one run each | Seconds lost for each save, alternating in one run on other machines |
|---|---|---|
| By round trips | 525 | 1.6, 2.5, 1.1, 1.6 |
| The same, with relays | 536 | |
| As fast as possible | 512 | |
| **Evenly up to the deadline** | **547** | **0.9, 1.3, 1.1** |

So the control loop is gone. It also made saves quick when something waited for them, so the schedule now gives those a deadline of zero. What we gave up: on a fast and
quiet network a routine save takes its whole deadline, at most 24 s by default, where it would have been done sooner. We had no such network to measure.

On 56 machines that pace looked no better than the old one, and disturbed half of the run. So four paces took turns in one run on 16 machines, with a save every 16 s.
Without saves that time held about 540 steps. This run's digest was not checked.

| Pace | Steps in each 16 s | Mean seconds lost |
|---|---|---|
| Evenly over 10 s | 458, 456, 472, 480, 488, 488 | 2.0 |
| The same, striped | 465, 472, 472, 488, 472 | 2.0 |
| **Evenly over 4 s, striped** | 464, 496, 496, 496, 496 | **1.5** |
| As fast as possible (3.4-4.1 s), striped | 448, 504, 480, 480, 512 | 1.7 |

So the slowest pace is not the cheapest. A save now takes a fifth of a fixed interval, not half, and is striped sooner. The pace of a job with no fixed interval was not tried again.

## Pausing against saving in the background

Forced to save in the background at full size, before striping, saves took 42, 62, 56 and 46 s. They ran back to back, and the cap held the job in each. 4,000 steps did not finish in 260 s, which
is a goodput under 0.31. On the same machines a pause took 34 s and a step 38 ms, which would give 0.33 (projected). At the headline's size the background wins:
1.1 s, against about 3 s for a striped pause (projected), or 5 for a plain one.

So neither could be deleted. What went is the rule that a job runs beside its saves whenever two of them fit in the cap. The schedule now takes whichever it expects to cost less.
Starting a save shortly before the pause is never better than one of the two: every second of overlap is also a second off the next interval.

## Looking ahead for dead fields stays

A save's time is in proportion to its bytes. The memory-bound kernel of `bench/python/tracers.py` keeps eight changing fields, of which four are the dead half of a double buffer.
With those taken as `out()`, its first checkpoint had 93 MB a machine instead of 155, so the later ones need half (real, one host, a twentieth of full size; not timed on separate machines).
Nothing else finds that half. It still does not help a job that pauses for its saves.

## The schedule's other faults

- The presumed failure rate was worth a hundredth of a failure, so one rollback after 10 s put the time between failures at 31 s. It now counts as 15 minutes of observation, which gives 640 s on 1,200 machines.
- While inherited copies were verified, each turn of the leader walked every pack. It now watches one pack, and walks them only when a step of the proof ends. This has not been timed at 1,200 machines.
