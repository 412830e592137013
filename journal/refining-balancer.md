# A small balancer that goes by wall-clock time

**Problem.** [The second balancer](measured-balancer.md) was chosen on models and spinning kernels, and lost on separate machines. It
subtracted stolen time and took a machine that was slow from the start for one with costly partitions, so on a memory-bound job
whose machines differed threefold it moved nothing. Its annealer took a whole core of the leader on an even job. Its first patch
took effect at iteration 39 to 54. It had 1,900 lines of code and 70 constants.

**Result.** The replacement had 802 lines, against an aim of under 800. [A later entry](placing-by-measurement.md) takes up its misses, and changes how it judges a patch. Every figure below is **real**, from 16 separate 8-core
machines and `bench/scoreboard.py`, with variants in turn and one run for each seed. All digests agreed. The rivals are in the commit
"Try a refining balancer on separate machines, with its rivals behind variables". Runs on these machines differ by 2 points of goodput
in calm minutes and by 25 in bad ones, so only differences that hold in every seed are called wins.

## How to know a machine's speed

The job is the memory-bound tracer kernel with land, at 2.4 GiB a worker. Figures are milliseconds a step once settled.

| Speeds from | Seed 1 | Seed 2 |
|---|---|---|
| No balancer | 85.7 | 88.7 |
| Nothing: all machines are assumed alike | 77.4 | 80.9 |
| A probe that streams through memory on all cores as the job starts | 85.5 | 76.6 |
| Neighbouring tiles, trusted by half | 77.9 | 72.8 |
| **Neighbouring tiles** | **71.2** | **73.1** |

The probe takes 35 to 120 ms and agrees only loosely with the kernel: one machine probed at 68 ms and ran its tiles in 16, and another probed
at 83 and ran them in 10. For the ocean's spinning tasks it would be simply wrong, since those take the same time everywhere. Its one advantage is that it could
place by speed before there is state to move, which we did not build, as the placement would be no better than the row above.

Neighbouring tiles measure the job's own kernel. The raw step across a border is biased wherever costs have a slope, so the slope on either side is subtracted. On the ocean, where
the truth is 1, estimates then err by 4 to 6% with fixed tiles and by 10 to 15% with automatic ones, whose coastal tiles are partly land. Hence the small discount.
Comparing a partition's times before and after a move was built too, and removed: large jobs make one patch, so it was never used.

**Wrong guess.** We took a machine's speed for a constant. A machine's load for the same share wavers by 20% from one second to the next, and it rises faster than its
share does: after one patch, a machine that got half as much again took nearly twice as long. So gains of 25 to 45% were predicted and 10 to 17% came. The prediction now
allows for the measured noise.

## Which partitions to move

The ocean with 16 MiB partitions, 500 steps. Goodput, and in brackets the efficiency after the first 50 steps.

| Fixed tiles | Seed 1 | Seed 2 | Seed 3 | Moves |
|---|---|---|---|---|
| Commit 80b0278 | 0.606 (0.669) | 0.563 (0.620) | 0.590 (0.642) | 45-61 |
| **Hand over compact groups** | 0.625 (0.670) | 0.597 (0.649) | 0.618 (0.668) | 40-51 |
| The same, with no extra room for tiles that cannot wait | 0.615 (0.655) | 0.581 (0.609) | 0.638 (0.672) | 42-46 |
| The same, with cheap tiles handed back to keep bytes even | 0.584 (0.633) | 0.560 (0.606) | 0.559 (0.617) | 87-101 |
| Cut the whole job again | 0.656 (0.729) | 0.544 (0.636) | 0.637 (0.714) | 97-147 |

| Automatic tiles | Seed 1 | Seed 2 |
|---|---|---|
| **Groups, ten tiles a core** | 0.708 (0.775) | 0.729 (0.791) |
| Groups, seven tiles a core | 0.736 (0.796) | 0.697 (0.752) |
| Bytes kept even | 0.634 (0.762) | 0.706 (0.788) |
| Cut again | 0.669 (0.811) | 0.612 (0.781) |

Cutting again runs faster afterwards in two seeds of three with fixed tiles, probably because hot tiles then have cores to themselves. But it stalls two to three times as long,
doubles the bytes on the coldest worker and so the length of a checkpoint, and cannot be done in short turns of the leader. For a long job with small state it would be the better choice.
Keeping bytes even loses 4 to 6 points, so it was removed, although the fullest worker now holds about 1.3 times the mean. A wider tolerance, a stronger preference for neighbours,
twice the allowance for latency and three times the price of a link all gave 28 to 30 ms a step, like the default.

The number of automatic tiles was left alone. Seven and ten a core tie on the ocean. On the tracer kernel three gave 25.7 and 18.8 ms a step, and nine gave 25.1 and 17.5.

## Where the ocean's time goes

With fixed tiles, in seed 1: the patch is logged 0.6 s after the job starts and takes effect at iteration 13, and the job stands still for 0.5 s. In all the start costs
1.2 s, against 1.8 s before. A step then takes 30 ms: 20 of declared work, 1.4 of tasks running long, 1 of imbalance and **7 of waiting for halos** between the hottest tiles, which no placement that we tried removes.

Partitions moved at 210 to 490 MB/s a worker on one cluster and at 70 to 200 on another. At full size that is a stall of 5 to 17 s, which a job of 480 steps does not win back.

## On 56 machines

These were noisy, and **the aims of 0.60 and 0.72 were missed.** The runs had 1,200 steps and a checkpoint every 20 s. Figures are shares of all core time, for seeds 1 and 2.
The fixed tiles' digests agreed between the versions, and the automatic ones were not checked.

| | Goodput | Halo waits | Imbalance | Checkpoints and moves | Tasks running long |
|---|---|---|---|---|---|
| 80b0278 | 0.27, 0.48 | 0.26, 0.33 | 0.28, 0.10 | 0.15, 0.05 | 0.04, 0.04 |
| Fixed tiles | 0.43, 0.42 | 0.31, 0.38 | 0.14, 0.12 | 0.08, 0.03 | 0.04, 0.05 |
| Automatic tiles | 0.63, 0.57 | 0.13, 0.12 | 0.12, 0.14 | 0.04, 0.12 | 0.07, 0.06 |

The first patch was logged within a second every time. Later ones were for single machines with 9 to 84% too much to do, probably from stolen CPU time.
A ring of 24,000 partitions ran 4.3 million tasks a second with the balancer on, and its leader used 0.11 cores.

The finished balancer (e51909f) did no better on another 56 machines: 0.49 and 0.35 against 0.43 and 0.41 for 80b0278, and 0.48 and 0.50 on automatic tiles ([every run](earlier-results.md#the-scoreboard-before-cores-could-rest)).
**Our guess that imbalance was what held the headline back was wrong.** The first version also corrects the hot spots within a second, and both then lose about 30% in waiting for halos. What we would try next:

- Find why saves and moves take 10 to 12% there, where 80b0278 reports 3 to 6%. Run the pair with no checkpoints first, since the two accounts differ.
- Cut the whole job again in the first patch. Its steady efficiency on 16 machines was 0.71 to 0.73 against 0.67 in two seeds of three, and only its stall lost.
- Use longer runs. In 50 s, one slow spell on one machine decides a pair.

## What failed

- **Undoing by the clock alone.** In two runs of twelve a machine began to stutter just after the ocean's first patch. Steps took longer than before it, the patch was undone, and goodput fell to 0.31 and 0.35.
  Time is no longer held against a patch while some worker is far busier than planned, if undoing would give that worker more, or would bring back a still busier one.
- **One verdict from a short window** also undid a harmless patch. The trial now keeps a running account, and undoes a patch only once it has lost as much as undoing costs.
  On emulated machines whose speeds waver, that still undid a good patch in two runs of six, so the loss must also exceed what the imbalance was seen to lose.
- **Even that was not enough.** On 16 noisy machines the ocean's good first patch was undone after 15 s in two runs of three, and goodput was 0.38, 0.45 and 0.34 against 0.44, 0.51 and 0.52
  for 80b0278. The clock is compared with a fraction of a second before the patch, which may have been calm. A first remedy asked for evidence in proportion to half the time watched, and failed the test
  of being within 2% of no balancer. Now the loss must also exceed the measured relief of the busiest worker. The price is that a patch which evens the load, and does less harm than that, is kept.
- **Chasing moving loads** (in the model of `crates/balancer/tests`): 24 patches in a minute left ragged regions and ran 10% slower than with no balancer. Each patch now doubles the evidence that the next needs.
- **Emptying a slow machine** hid its speed, so it was refilled and emptied again. It now keeps partitions that take up to a tenth longer than the target.

## Misses

**The aim of never being 2% worse than with no balancer is missed.** In the model, a fast-moving load whose halos have costs that nothing reports is 4% worse, and
its test allows 6%. On real machines, before the prediction allowed for noise, a tracer job of 17 s lost 3 s to a patch that gained nothing.

On emulated machines that differ 2.5-fold, steps settle at 1.4 to 1.6 times the best, against an aim of 1.25, and at 1.5 even when speeds hold still. That is two of the slow machines' tasks in a row, so
we suspect that those machines keep nine to eleven long partitions for eight cores. Reserving a whole core for a partition that takes over half of a step is the next thing to try.
Moving hot regions gave a goodput of 0.72 to 0.76, where the second balancer gave 0.85 to 0.90. Tripling the halo cost that scattering may add did not help them.
We suspect that steep hot regions are taken for slow machines, which makes scattering look useless.

`placement="auto"` does not choose from the round trip before the first launch. Whether scattering is cheap depends on how long tasks take, which is not known then, and
an even ring of short tasks must stay compact. It decides after about ten iterations instead, which a job of a hundred iterations notices.
