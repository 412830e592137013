# Where the time goes in the main job

An independent tester (a model) measured commit 82057b98 before this round of work on speed. The runs were not repeated.

## The method

Three more machines ran the controllers and the driver. Twice a second, a probe on each worker's machine read Linux's counters of CPU time, bytes sent and disk traffic.
The controller's log gave the start and end of each phase. A machine had *finished* a save when it had sent 98% of all that it sent during that save.
*Stolen* time is the share of a virtual machine's CPU that other tenants took. The simulator that is named below replays the ocean's task graph under the recorded stalls.
The `main` row of [the scoreboard](../docs/benchmarks.md#the-main-job) now takes the same readings.

## The first table

**Real,** one run each, on shared virtual machines of 8 cores, whose traffic passes through tunnels on those cores, with a round trip of 2 to 3 ms. 250 is the most that was available; the aim is 1,200.
Each worker had 20 fixed tiles of 119 MiB, the cap was 60 s, and one machine was cut off. The hosts were crowded, and their load changes from hour to hour.

    stencil bench ocean --grid 38x24 --state-mib 119 --seed 71 --steps 2400 --warmup 100 --use-workers 32
    stencil bench ocean --grid 106x68 --state-mib 119 --seed 72 --steps 1300 --warmup 50 --use-workers 250

| | 32 machines, 74 GiB | 250 machines, 587 GiB |
|---|---|---|
| It took | 417 s, with the reference's digest | 521 s for 472 steps. It was then stopped, so it has no digest |
| **Goodput** | **0.116** | **0.018** |
| The hardware's limit | 56 s, or 0.85 | 11 s, or 0.85 |
| The best design known, in a long run with no failure | 0.36 | 0.27 |

*The hardware's limit* is the CPU that was not stolen (0.91), less 6% for the CPU that saves need. It ignores latency.
*The best design known* is the simulator's figure for these tiles under this noise, with free moves each second (0.48, 0.41), paused every 60 s for a save at the machines' mean rate (21 s, 30 s). It is an estimate, and no proof.

| Phase | Half had finished | 90% | The last | Acknowledged | Why the last were last |
|---|---|---|---|---|---|
| 32: save 1 | 26 s | 35 | 40 | 42 | One had 50% of its CPU stolen. The next sent 7.0 GB, against a mean of 5.0 |
| 32: save 2 | 21 | 33 | 37 | 38 | The same two |
| 32: save 3 | 22 | 33 | 46 | 51 | Two with 35 and 40% stolen |
| 250: save 1 | 39 | 61 | 100 | **111** | Two with 49% stolen. This save ran beside the job for 27 s, and overlapped a patch of 171 moves |
| 250: save 2 | 40 | 68 | 126 | **178** | Slow senders, then one slow disk that read everything again |
| 250: save 3 | 34 | 53 | 92 | **115** | Slow senders and a busy disk, then the second reading |
| 250: reading after the rollback | 1.2 | 1.5 | About 9, when tasks began again | | Inferred: those that read the lost share over the network |

| Step, against an ideal of 20 ms | Typical | Slowest 1% |
|---|---|---|
| 32 machines, in nine runs with small state and no saves | 62 to 91 ms | 86 to 269 |
| 250 machines, between saves | 182 | 561 |

| Share of all cores on 250 machines, up to the 90% | Stencil's processes | Tunnel and interrupts | Waiting for disks | Stolen | Idle | Waiting for |
|---|---|---|---|---|---|---|
| Steps | 12% | 1% | 0% | 7% | **80%** | Halos and sums, behind the sickest machines. 19 to 41 had over 20% stolen |
| Save 2 | 2% | 5% | 5% | 10% | **74%** | Links, which carried 166 MB/s a machine: 42 for the slowest, and over 218 for the best tenth |

**The machines mostly waited, and every phase waits for the worst of them.**

- Saves took 78% of the large run, and about two thirds of each came after half of the machines had finished.
- **A long save reads itself twice.** A pack's first reading expires after 30 s (`TRUST_MAX` in `checkpoint/src/disk/read_behind.rs`). On 250 machines the median disk wrote 7.6 GB and read 16.7; on 32 it read 8.3 to 11.5. That is inferred from the counters and the source.
- **The second save began as the first ended,** and covered 55 more steps. Nothing was committed for 261 s, with no fault.
- A machine that lost half of its CPU stayed in the small run from start to end. The balancer made one patch in each run.
- The failure cost 31 s with no new commit on 250 machines. On 32 it struck 14 s into a save, which was thrown away with the 60 s before it.

## What helps, on 32 real machines

The variants took turns. Every job that ran to its end with at most 16 MiB a tile gave the reference's digest, except that one run on automatic tiles was not checked.

| Trial | As now | Changed | Verdict |
|---|---|---|---|
| A bare save of 1.2 GB a machine, in pieces that fast machines take from slow ones, in a small C program with no cipher, checksum or failure, s | 23.5, 22.2, 26.3 | **11.5, 10.0, 11.1** | 2.2 times as fast. The last machine ends within 1.3 s of the median |
| Leaving out the worst 8, by 10 s of stolen time, ms a step | 76, 70, 80 | **43**, 65, 67 | Each run timed 9 to 16 s, and the choice was about 20, 80 and 150 s old. **It must be renewed about every minute** |
| Leaving out the worst 4 | The same | 63, 70, 60 | Too few |
| Leaving out the worst 10, on other machines | 89 | 42 to 50 | Twice as fast on two thirds of the machines |
| Ghost zones of 4, on automatic tiles | 78, 66, 98 | 85, 85, 83 | **No gain,** against the simulator's forecast |
| A bare save beside the job, evenly at 85 and 170 MB/s, on the best 22 | 44 | 63 and 111 | It costs as much as a pause. With the sick machines, 85 MB/s took a step from 88 to about 300 |
| Keeping CPUs from halting, with idle threads | 88 | 129 | It halves the mean stolen time, but not the worst. Those threads may have disturbed the cores' own rules |

Stolen time depends on the load: a machine that loses 58% under the job loses 4% when it is emptied. Among 250 machines, it had a correlation of 0.66 to 0.76 with the next half minute, 0.56 with the time 17 to 64 s later, and 0.3 with that two to five minutes later.
**So leaving machines out does less at that size:** without the worst quarter, 17 would still have lost over 20% in that minute, and the worst 36% instead of 55%.
Halos lost almost no time to TCP's timeouts.

## Beside others

| | Stencil | The other |
|---|---|---|
| Ring on 32 machines, efficiency | 0.26 | `bench/static_exchange.c`: 0.13, three times, some minutes later. 80b0278: 0.30 |
| Ocean with 16 MiB a tile and a save every 20 s, on 32 machines, goodput, one pair | **0.17** | **80b0278: 0.26** |
| Fortran ocean at a quarter of a degree on 16 machines, ms a step | 568, 612 | Plain MPICH over TCP: 585, 685. Its digests were not compared, its second run was shorter, and the tuned driver gave no result |
| 24,025 partitions with tasks of 400 µs on 250 machines | 0.50 million tasks a second, of 5 million | |
| One quiet host: four workers of five cores with 1.4 GiB each, goodput | 0.883, 0.870, 0.886 | 80b0278: 0.849, 0.884, 0.882 |
| One quiet host: seven workers of four cores, with 16 MiB a tile | 0.797, 0.866, 0.843 | 80b0278: 0.814, 0.865, 0.865 |

**So the main job is no faster than in commit 80b0278, five rounds earlier.** In the last row but one, 7 to 8% of the time was charged to `control`, against 1 to 3% for 80b0278. We did not find why. On another host that job gave 0.937, once.

## After saves in pieces

One pair in turn, on 32 shared virtual machines: three controllers, and 29 workers of 8 cores with 20 tiles of 119 MiB each (72 GB). The cap was 60 s, and one machine was cut off. Both gave the reference's digest.

    bench/scoreboard.py run --hosts HOSTS --index N ... --rows main:3600 --seeds 81 --version new=... --version old=...

| | 82057b98 | [Pieces](saves-in-pieces.md) |
|---|---|---|
| It took | 691 s | 564 s |
| **Goodput,** of the workers' cores | **0.105** | **0.128** |
| The same, with the controllers' 12 cores | 0.100 | 0.122 |
| The tasks alone would need | 72 s | 72 s |
| The limit: that, and five saves at the rate of the fastest | | 190 s if the job pauses for them, and 117 s if they overlap |
| A step between saves: typical, and the slowest 1% | 87 ms, 162 | 80 ms, 149 |
| Five saves | 257 s | 147 s |
| No new commit around the failure | 96 s | 132 s |

| Phase, in seconds | Half had finished | 90% | The last | Acknowledged | Why the last were last |
|---|---|---|---|---|---|
| 82057b98: saves | 23 to 27 | 35 to 38 | 42 to 52 | 46 to 57 | They sent 6 to 8 GB, most with 14 to 36% of their CPU stolen |
| Pieces: save 1 | 24.7 | 25.8 | 26.6 | 27.3 | No tail |
| Save 2 | 22.6 | 24.2 | 24.5 | 26.3 | No tail |
| Save 3 | 25.6 | 30.3 | 31.4 | 33.5 | One had 21% stolen |
| Save 4 | 22.6 | 24.6 | 24.8 | 26.1 | No tail |
| Save 5 | 24.5 | 26.9 | 28.6 | 33.5 | Two had 22 and 30% stolen |
| Recovery | 1.9 | 2.8 | 3.8 | | It had 33 partitions against 24, and 22% stolen |
| A move of the balancer | 4.7 | 13.3 | 18.0 | | It had 31% stolen |

| Share of all cores, up to the 90% | Computing | Sending | Stolen | Waiting | For what |
|---|---|---|---|---|---|
| Steps, by `stencil why` | 26% | 5% | 11% | **58%** | Halos and sums. Three machines caused the most, and the second of them had 42% stolen |
| Saves, by `stencil why` | 0 to 5% | 62 to 73% | 14 to 19% | 9 to 20% | Links. A machine counts as sending while its own save lasts |

**Saves no longer have much of a tail, and the steps are now most of the time.** The 4,277 steps that ran took about 370 s, against 86 s of tasks. So the next gain must come from leaving the sick machines.
Saves go at the machines' mean rate, so only fewer bytes would shorten them. In both runs the cut came during the second save, which was thrown away with the minute before it.
With pieces, a stopping move of 18 s also fell within the replay, which is why that stall was longer. One pair cannot show how much of the difference in steps is the machines' noise.

## After leaving sick machines

**The question.** The choice of machines rests on recorded stolen times and on stand-ins, whose noise does not depend on their load. On 32 separate machines, does it halve the step, what does a move at a pause cost,
and is the goodput twice 82057b98's? Fewer machines would seldom include a sick one.

Two pairs in turn, each on its own 32 shared virtual machines, with 29 workers, 4,200 steps and new seeds. All four runs gave the reference's digest. The first pair ran commit 634516b3, and the second one just before e56f4e98.

| | Seed 91: 82057b98 | Now | Seed 92: 82057b98 | Now |
|---|---|---|---|---|
| It took, s | 508 | 291 | 844 | 382 |
| **Goodput** | 0.166 | **0.290** | 0.100 | **0.221** |
| The tasks alone would need, s | 85 | 85 | 85 | 85 |
| The limit: the measured tasks, and the saves at the rate of the fastest, s | | 151 with pauses, or 96 | | 178 with pauses, or 98 |
| Machines left without work | 0 | 6 | 0 | 11 |
| A step between saves: typical, and the slowest 1%, ms | 63, 184 | 38, 88 | 86, 176 | 51, 95 |
| Saves, s | 30 to 44 | 20 to 25 | 33 to 71 | 23 to 32 |
| No new commit around the failure, s | 33 | 33 | 51 | 31 |

The ratios are **1.75 and 2.2.** The runs took 1.9 and 2.1 times the limit with pauses, and 3.0 and 3.9 times the limit without.

| Phase, in seconds | Half had finished | 90% | The last | Acknowledged | Why the last were last |
|---|---|---|---|---|---|
| Seed 91: three saves | 17 to 20 | 19 to 23 | 19 to 25 | 20 to 25 | Little tail. One had 44 to 49% stolen |
| Seed 92: four saves | 19 to 24 | 21 to 30 | 22 to 31 | 23 to 32 | They held up to 48 partitions against 28, or had 24 to 37% stolen |
| Recovery | 1.6, 1.8 | 2.5, 3.3 | 2.8, 3.9 | | They had 34 and 47 partitions |

| Share of all cores, by `stencil why` | Computing | Sending | Stolen | Waiting | For what |
|---|---|---|---|---|---|
| Steps, seeds 91 and 92 | 48%, 38% | 4%, 2% | 3%, 4% | **45%, 56%** | The emptied machines are 21 and 38 points of that. The rest wait for the busiest workers, which computed 74 to 76% of the time |
| Saves | 1 to 3% | 41 to 62% | 8 to 12% | 27 to 47% | Links |

**All of the gain in steps came from the first choice,** which starts the job again after 7 to 9 s. No pause moved a partition in either run, and both cuts fell between saves, so neither has [a rescue](rescuing-a-save.md).
A first restart at the eighth step, probably for page faults, wasted 3 to 5 s in each run.

**What stands in the way now.** Steps are three fifths of the time, and saves a quarter. The kept machines are unevenly loaded, above all after a loss, whose partitions are dealt by count: the busiest then needed 43 ms a step in the first run, against a mean near 28.
The balancer saw that, but priced a stopping move at 25 s, and found no plan that paid at a pause. Leaving machines out also lengthens saves, since each owner must send its whole state once.

### A third pair, in which the policy went wrong

It followed the second on the same machines, with seed 93, and 82057b98 ran first. Goodput was **0.143 against 0.090** (589 s and 940 s), with the reference's digest in both. So the three ratios are 1.75, 2.2 and 1.6, and their median misses the target of 2.
A typical step took 67 ms against 90, and saves 28 to 38 s against 27 to 83.

- **The job started again five times in its first 21 s,** each time on a few seconds of evidence.
- **At the third pause it gave work back to every machine that it had left.** It forecast 71 ms a step, and the next ten seconds measured 168. We infer that the quick restarts had taught it that sickness costs nothing; that was not traced.
- **At the fourth it left nine again,** and the step fell from 109 ms to 54, against a forecast of 52.
- **Those two [moves at a pause](moves-by-reference.md) took 7.9 and 7.3 s,** for 91 and 189 tiles. That is far from free, but the last stopping move off sick machines took 18 s.

So the first things to mend are how the policy learns from restarts that follow each other, and that it can take back all its sick machines at once.

## On a calm day, with one forecast

**The question.** Does [the mended policy](forecasting-a-choice.md) start again only once on real machines, and is the row with 16 MiB a tile still slower than in 80b0278? Stand-ins cannot say, since their noise does not depend on their load.

Commit 45559ca8 took turns with the others on 32 shared virtual machines, with 29 workers. Every run gave the reference's digest. **The machines were calm:** 1% of their CPU was stolen during steps, against 11% on earlier days. So these runs say little about sick machines.

| The main job, seed 311, one pair | 82057b98 | Now |
|---|---|---|
| It took, s | 257 | 230 |
| **Goodput** | 0.329 | **0.367** |
| The limit: the measured tasks, and the saves at the rate of the fastest, s | | 130 with pauses, or 96 |
| A step between saves: typical, and the slowest 1%, ms | 31, 68 | 33, 62 |
| Saves, s | 21, 27, 30 | 19, 20, and one that the failure ended |
| No new commit around the failure, s | 63 | 45 |

The ratio is **1.11,** and the run took 1.8 times its limit with pauses. It was too quick for the three saves that the row asks for. It started again once, after 2 s, and left no machine out.

| Phase, in seconds | Half had finished | 90% | The last | Acknowledged | Why the last were last |
|---|---|---|---|---|---|
| Save 1 | 16.9 | 17.8 | 17.8 | 18.7 | No tail |
| Save 2 | 18.2 | 18.9 | 19.1 | 19.6 | No tail |
| Recovery | 1.6 | 2.1 | 2.2 | | No tail |

| Share of all cores, by `stencil why` | Computing | Sending | Stolen | Waiting | For what |
|---|---|---|---|---|---|
| Steps | 61% | 5% | 1% | **33%** | Halos and sums. The busiest worker needed only 23 to 29 ms of a step's 33 |
| Saves | 2% | 86 to 89% | 3 to 4% | 5 to 9% | Links |

Of the 230 s, tasks needed 85 and the two pauses 38. The failure cost 45, most of it in repeating 932 steps, and the rest was waiting within steps.

| 16 MiB a tile, a save every 20 s, seeds 321 to 323 | Goodput | Median ratio of now to it | Wanted |
|---|---|---|---|
| 80b0278 | 0.539, 0.505, 0.544 | 1.16 | 1.5 |
| 82057b98 | 0.498, 0.508, 0.538 | 1.18 | 2 |
| Now | **0.625, 0.600, 0.630** | | |

On such a day those ratios do not exist: twice 82057b98's goodput would exceed 1. The runs took 1.6 to 1.7 times the time of their tasks alone. They lasted about 39 s and had one save, where the slower ones mostly had two, which is part of their gain.

[On 497 machines](three-terabytes.md), steps wait for an uneven placement, and saves have almost no tail.
