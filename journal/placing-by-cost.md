# Place a large job by cost, in two layers

**Problem.** On 300 machines with four workers of eight slots each, the ocean's first patch scattered 23,913 of 23,932 partitions. Efficiency was then 0.79, and most halos crossed the network.
With 235 GiB the same patch was forecast to stall the job for 2.2 s, and half a minute later workers were running out of memory. On ten machines, one that was three times as slow held a job up for 7 to 14 s.

Figures are **projected** by the model in `crates/balancer/tests`, unless they say otherwise. Its world `globe+long+packed+remote+fresh` on 1,200 workers has the shape of that run.
For the old balancer it gave 0.81 and a forecast gain of 48%, where the machines gave 0.79 and 47%. The rivals are in the commit "Try placing by cost in one or two layers, live or by starting again, with rivals behind variables".

    WORLDS=globe+long+packed+remote+fresh WORKERS=1200 ITERATIONS=40 EXPLAIN=1 cargo test -p stencil-balancer study -- --ignored --nocapture

## What 20 partitions on 8 slots allow

Tasks take 50 to 200 ms, and an iteration has four stages. If no slot is ever idle, a stage takes 250 ms. No task is that long, so the longest does not set the pace.

- **One region for each worker.** In a hot region, a fair share is ten tasks of 200 ms. If they keep in step with their neighbours, they need two rounds: 400 ms, or 0.62. To reach 250 ms,
  exactly two of the ten must rest in each round, in waves that cross every worker's border. With eight instead, a fifth of those workers' time is idle. A worker in a cold region holds 40 partitions, which doubles its checkpoint.
- **A mix.** Six tasks of 200 ms and sixteen of 50 ms fill eight slots for exactly 250 ms, even in step. The smallest partition is 2.5% of a share, so rounding costs at most that.

So a mix allows 0.975 to 1. On the 300 machines tasks ran 3% long and halos cost 1.5%, which leaves **0.93 to 0.95** there. The model's tasks run 1.5% long, so its limit is 0.985.

## Options

Efficiency is that of iterations 20 to 40, for seeds 1, 2 and 3 or for seed 1 alone.

| First patch | Efficiency | Moves | Links between machines |
|---|---|---|---|
| Scatter by a lattice, as before | 0.81, 0.89, 0.83 | 23,980, sent | 62% |
| Hand over the excess | 0.936, 0.933, 0.889 | 3,100 to 3,500 in two patches, sent | 22% |
| One region by cost, then refined | Not run: the planner expected 1,269 ms a step, against 1,232 for scattering | | |
| Two layers by cost | 0.961 | None sent | 17% |
| **Two layers by cost, then refined** | **0.972, 0.972, 0.972** | None sent | 18% |

A lattice gives each worker 20 samples of the world, and the unluckiest of 1,200 has a fifth too much. The planner knew that, but preferred any scattering that gained a quarter of what a small patch would.
The layers are the partitions that cost more than the mean, and the rest. Each is cut like a component of a coupled model, and the cheap one makes up for the rounding of the other.
If the costly partitions do not lie together, there is one layer. All four plans for 24,000 partitions took 0.35 to 0.51 s together (**real**, a build at optimisation level 1, on a host with a load of 31).

**Emulated,** with real processes and sleeping tasks of 100 ms: 1,109 partitions on 14 stand-in machines of four workers, 40 steps, one run each at a load near 100. The digests agreed.

| | Efficiency | Lost to imbalance | Goodput |
|---|---|---|---|
| Before | 0.883 | 0.099 | 0.783 |
| Now | 0.978 | 0.011 | 0.783 |
| Now, with a later pace of grants, at a load near 200 | 0.955 | 0.007 | 0.793 |

**The price** is in the last column. Starting again repeats three or four slow iterations, which this job had only just won back at its end.

**Small jobs keep the old plans.** With tasks of 2 ms on a slow network, placing afresh gained under 1 point of goodput on 16 workers and 2 on 56. Where half of the machines were twice as slow,
it lost 3 points on 16 workers and **1.7 on 56, which is large enough to be placed afresh**. We suspect that slow machines should get none of the costly layer.

**What failed.** One region by cost is the obvious design, but refining did not mend its crowded workers. The planner's 1,269 ms is what it expects of nine long partitions on eight slots.

## When to scatter

We first required every scattering to beat compact regions outright. Standing loads on one host then gained: the ocean of 70 partitions on seven workers went from 0.936 to 0.955.
But moving loads lost more: storms fell from 0.950 to 0.906, and a drifting ocean from 0.931 to 0.860. A first measurement cannot tell them apart.
So a small job on a quick network still scatters as a hedge, and its figures in the model are unchanged. Real runs of that job were made only on an overloaded host, and show nothing either way. Any other must win outright, or have shown that its load moves.

**What failed.** A second imbalance was at first taken as proof of that. In one seed of three, what the first patch left over then scattered all 24,000 partitions.
A large job must now be 25% off again, among the same workers.

## Stragglers

Three things made a straggler linger. Scattering was preferred to relieving it. A scattered job acted only on 64 iterations of evidence, which is 11 s at the slowed pace. And spans of evidence begin at multiples of their length.
Now a run of windows in which one worker has twice the median load is a span of its own. It justifies only a plan that moves the partitions of workers which are measured to be slow.

| Ten machines, 200 partitions, a machine three times as slow | Back to pace after | Moves |
|---|---|---|
| It joins, with iterations of 60 ms (simulator, four seeds) | 2.0 to 2.2 s | 7 to 13 |
| It turns slow, with iterations of 25 ms | 2.0 to 2.3 s | 13 to 15 |
| It turns slow, with iterations of 60 ms | **3.4 to 5.2 s** | 13 to 16 |
| It joins (**emulated** on one host at loads of 100 to 200, until the patch was logged) | 1.2, 2.8 and **3.5 s**, from 7 to 14 | 12 to 16, from 180 |

**The third row misses the aim of 3 s.** The machine already holds three grants of eight iterations, which take it 4.3 s, and a patch takes effect after them. Grants that are limited by time would mend that,
but messages for each iteration would then grow with the job, which [a promise](quiet-control.md) forbids. Recalling grants for a patch would mend it too, and was not tried.

**What failed.** A window first counted at 1.45 times the mean load, and kept grants short for 32 windows. Stolen time during a checkpoint then set it off, and an even job with large partitions made two patches.

**The estimate of speed can miss a slow machine where costs are rough.** The simulator's tests of relief showed it when a change to the worker made their dice fall differently. On a ring with hot spots,
a machine had just turned three times as slow, and the balancer scattered the job in 180 moves before it relieved that machine. So a job whose loads have only just become lopsided now keeps its style.
With that alone one seed took 6.3 s against a limit of 5.8, since its first sample led to no patch. So a rank whose load has jumped in that way also counts as a straggler from an estimate of 1.4 times the median, instead of 2.
Applied to every sudden lopsided load, those rules cost `storms+shared` 2.7% against no balancing, which breaks requirement 3. They now apply only if no other rank is over 1.25 times the median.

## The price of a patch

A machine's workers share its network, so their bytes are added up. That alone takes the forecast for the patch of 235 GiB from 2.2 s to 4 or 5 (calculated), which is probably still too little. No rate is known before the first transfer, so that patch now sends nothing.
Each transfer is then timed, from the commits on either side of it. In the model, the next forecast is within 40% at true rates of 40 and 1,000 MB/s, where it was five times off.
The rate of a checkpoint was not used, since saves are throttled.

## What only machines can show

- Does the full-size job reach 0.92 on 300 machines of one core, where halos and checkpoints compete with the timers of sleeping tasks?
- How long does starting again take there with 235 GiB, when every worker must fill its fields anew?
