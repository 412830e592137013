# Where the half minute after a failure goes

**The problem.** In three real runs of the main job on 29 workers, nothing new was committed for 31 to 45 s after a machine was cut off. Reading the checkpoint took only 3 to 4.

| Seconds | Seed 91 | Seed 92 | Seed 93 |
|---|---|---|---|
| The silence, until the rollback | 3.2 | 3.4 | 3.5 |
| Reading, nearly all from the worker's own disk, at 1.2 to 2.7 GB/s | 2.8 | 3.9 | 2.9 |
| The replay, at the run's typical step | 18.5 | 13.9 | 30.6 |
| The replay's steps beyond that | 8.8 | 9.8 | 8.3 |
| In all | 33.3 | 31.0 | 45.2 |

**The replay was slow while some working machine lost a third of its CPU.** The rate of halos shows the pace. It was 50 to 70% of the usual for 22 to 34 s, and during all that time one machine had 30 to 60% stolen.
Stretches with as much stolen, and no replay, were as slow. The balancer could do nothing then, since the next pause was a minute away.

**Wrong guess.** We blamed the repair of the lost machine's copies, which ran beside the replay for 12 to 45 s. But in two runs the pace came back in full while repairs went on for another 20 s, and in the third it stayed low for 17 s after they had ended.
In seed 91 the sick machine was one of the repairs' sources, so they may have added to its loss.

**Reading during the silence was not built.** It would gain at most 2 s of a failure, if it began after one second. Sick machines are often silent for that long, and each false alarm would read every worker's state and double its memory.

## What the busiest workers wait for

They computed for 74 to 76% of the time between saves. That is a mean over two kinds of time.

- While no working machine had over 10% stolen, the busiest CPU was in use for 91 to 97% of the time, and a step took as long as its tasks.
- While one had over 30%, the busiest was in use for 40 to 80%. All waited for that machine's halos, directly or through their neighbours.

So no fixed cost is hidden there. The gains must come from even loads and from the choice of machines.

## Cores that only seemed starved

A pinned core [leaves its CPU](giving-way.md) if it is ready at two looks, 40 ms apart, and has run for under a fifth of that time. Whenever a sick machine made the job stutter, that held by chance on sound machines too.
Six to ten of the 16 to 21 working machines then had a core on another core's CPU, and their sessions no longer gave way to the network.

Now the core must also have waited in Linux's queue for half of the time, or not have run at all. These are such events a second, over all 29 real workers, between saves.

| Stolen from the worst working machine, % | Under 10 | 10 to 20 | 20 to 30 |
|---|---|---|---|
| Before, in three runs | 2.8, 1.7, 2.1 | 5.5, 4.2, 6.2 | 14.8, 11.5, 14.8 |
| After, in one run on other machines | 0.5 | 1.7 | 4.4, in 8 s of data |

That run had other changes too, among them a cheaper way to look at the cores. We do not know what the rest of the events are, or what this change gains in goodput.
Pausing one of two workers on a quiet host gave no such event with either rule, probably since idle cores stay awake there.
