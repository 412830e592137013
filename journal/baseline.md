# The baseline

**Commit 747e787** is what later versions are measured against. It does the main job from start to finish:
templates, checkpoints on three machines, recovery, failover, moves and a first balancer. The first commit
that ran across machines at all was 4730b68, but its ring has no `--state-mib`.

| Figure | At the baseline | Label |
|---|---|---|
| Ring 16x10 on 8 machines x 8 cores, 16 MiB a partition, a checkpoint every 15 s, no balancer | goodput 0.672 | real, one run |
| The same with no state, over 400 steps | goodput 0.582 | real, one run |
| Ocean 19x12 on the same machines, 1 MiB a partition | goodput 0.567 | real, one run |
| Ring 80x40 on 160 workers x 8 slots on those machines | 452,000 tasks/s; 225,000 with the balancer on | emulated, one run each |

Other tenants took 0.4% to 19% of each machine's CPU during these runs, and the slowest machine sets the
pace. On a quieter set, older code gave 0.85-0.87 on the ring, and once 0.71. So **do not compare with these numbers**:
build the baseline, and run it alternately with the new version on the same machines, with
`bench/at_scale.py`. The summaries (`machines-8-summaries.jsonl` in 46e52b2) have these runs.

**What the baseline taught us.** Its balancer halved the speed of a job whose tasks were all equal. It
took stolen CPU for imbalance and scattered partitions across machines; the extra packets slowed tasks,
which looked like more imbalance. Every test on one host had shown a gain. The balancer now judges each
patch by the real iteration time and undoes one that does harm ([wary-balancer.md](wary-balancer.md)). On five separate
machines, in turn, the baseline gave 0.42-0.56 for the ocean and commit 2b34294 gave 0.65-0.75 ([the runs](earlier-results.md#against-the-baseline)).

**Wrong guess.** We expected the controller to be the first limit across machines. It never showed: idle
time for want of a grant was at most 0.4% in every run that measured it. Latency and the cost of packets were the limit
([latency.md](latency.md)).
