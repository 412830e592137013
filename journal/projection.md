# Projecting to 1,200 workers: model the tail of the delays, and say where the model fails

**Problem.** Nobody can lend us 9,600 cores. The first projection took its efficiency from a model in which every halo takes about
the same time, and said 0.87 for the ocean with 1 ms of latency. Eight real machines with that median gave 0.57-0.70.

**Options.** Each runs the real first placement and balancer, then plays 160 stages task by task
(`crates/placement/tests/placement/dataflow.rs`). All figures are **projected**, for the ocean, but for the last row.

| A halo takes | 8 workers | 56 | 300 | 1,200 |
|---|---|---|---|---|
| About 1 ms, always ([long-partitions.md](long-partitions.md)) | | | 0.87 | |
| A draw from a trace of eight machines | 0.69 | 0.53 | 0.54 | 0.52 |
| Three quarters of that | 0.79 | 0.64 | 0.63 | 0.60 |
| Half | 0.87 | 0.74 | 0.73 | 0.71 |
| A tenth | 0.94 | 0.92 | 0.90 | 0.87 |
| *Real: the median step of each run* | 0.64-0.72 | 0.46-0.61 | | |

The trace gives the time from the end of a hot task to the start of the one that waited for it, on another machine: 0.4 ms at
least, 1.15 at the median, 3.4 at the 90th percentile and 10.5 at the 99th. What one worker sends within 5 ms shares a draw.
Tasks run 4.5% long, as was measured, or 3% in the row for a tenth.

**Chosen: the range between the trace and three quarters of it.** The traced times include waiting for a core, which the model
adds again, so the truth is somewhat less than the trace. We did not fit the factor: two runs at one size differ by more than a fit could gain.
Nothing from more than eight machines went into it, and it foretells the fall from 8 workers to 56.

**What it teaches.** Size hardly matters beyond 56 workers. A delay spreads only one partition a stage, so far-off delays do not add up.
The tail matters very much: at the same median, it takes the ocean from 0.87 to about 0.6.

**Where it fails.** It has no slow spells, in which one machine loses a quarter of its CPU for a minute. Those do reach the whole job, and
grow likelier with size. So it says 0.81-0.91 for the ring on 56 workers, which ran at 0.49-0.69. We left them out because a customer's own
machines should not have them, and so the projection is no guide to shared ones. It also leaves out bandwidth, memory traffic at
125 MB a partition, and checkpoints, which [the formula](earlier-results.md#projection-to-1200-workers-and-3-tb) adds.

**Wrong guess.** That latency is a number.
