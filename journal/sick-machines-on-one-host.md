# Sick machines on one host

## The problem

On one quiet host the main job's goodput is 0.88, and [on 32 shared machines 0.116](where-the-time-goes.md). So a design for those machines could only be tried on them.

## The design

`bench/scoreboard.py run --local N --sick` starts the same process for each machine as on separate ones, each in a network namespace. [The benchmarks' page](../docs/benchmarks.md#sick-machines-on-one-host) lists what a stand-in has.

- **CPU.** Tasks sleep, so that eight cores stand in for 128. A thread stops all of a machine's processes for random moments, which add up to the recorded stolen share.
- **Links.** A relay carries all packets. The kernel that we had can limit a rate but not add a delay. The rates and the stolen times were recorded in different runs, so their pairing is arbitrary.
  The rate falls with the square of the CPU that is left, which fits two real points: 56 MB/s at 50% stolen, and a mean of 245 at 13%.
- **Scale.** Halos cannot shrink with the state. At the scaled rate they alone would take 20 ms a step, so the relay slows only bulk packets.
  Stretching every step instead would have left about 30 steps in a cycle.
- **Disks.** A preloaded library makes large reads and writes take turns. 1,600 MB/s follows from the real disks' busy time. The slow disk's 300 MB/s is a guess.

## How near it comes

Commit 82057b98, on 16 stand-ins with 3% of the state, a cap of 15 s and 700 steps. They had eight cores of a host that was busy with builds. Saves' times are multiplied by four, to real seconds.

| | 32 real machines | Stalls of 8 ms | Of 12 ms | **Of 20 ms, as chosen** | No sickness, and even links |
|---|---|---|---|---|---|
| Runs | 1, and 9 for steps | 1 | 3 | 3 | 1 |
| Goodput | 0.116 | 0.110 | 0.096, 0.128, 0.125 | 0.107, 0.111, 0.110 | 0.290 |
| Typical step, against 20 ms | 62 to 91 | 58 | 67, 51, 57 | 65, 66, 68 | 34 |
| Slowest 1% | 86 to 269 | 116 | 133 to 190 | 193 to 360 | 68 |
| Save: half had finished, s | 21 to 26 | 31 to 40 | 22 to 54 | 34 to 59 | 19, 25 |
| 90% | 33 to 35 | 60 to 64 | 46 to 68 | 47 to 85 | 22, 26 |
| Acknowledged | 38 to 51 | 65 to 74 | 56 to 70 | 51 to 90 | 22, 26 |
| Acknowledged over half | 1.6 to 2.3 | 1.6 to 2.4 | 1.2 to 2.7 | 1.2 to 1.9 | 1.0, 1.2 |

The mean stall is the only number that was fitted, and it was fitted to the step. Each column but the first and last has its own seeds. The last has the first seed of the 12 ms column.

**Steps and goodput match, and every save has a tail. But saves take about half as long again as real ones, and their tail is shorter.** Of twelve saves, the median was acknowledged at 1.4 times the moment when half had finished, and three at 1.3 or less.
The time from 90% to the acknowledgement was 1 to 10 s, against 5 to 18. Among 16 machines, the last tenth is one machine.

## What it does not show

- A stall stops a whole machine, where real ones lose one CPU at a time. A stopped machine's link also idles, so stolen time may be charged twice, which would explain the slow saves.
- Stolen time does not fall when a machine is emptied, as the real one did. Linux's counter of stolen time does not see these stalls.
- Links cost the machines no CPU, and sleeping tasks use no memory bandwidth.
- The failure timeout is not scaled, so a cut costs four times its real share.
