# Leaving sick machines without work

## The problem

On 29 shared machines a step of the main job took 80 ms against an ideal of 20, and [58% of the cores' time was waiting](where-the-time-goes.md) behind a few machines that lost 20 to 60% of their CPU.
The balancer gave such a machine fewer tiles. That hardly helps, since its halos are late at every stage. One such move also stopped the job for 18 s.

## How many to leave, and how often to choose

A simulator of the ocean's task graph replayed the stolen times of 29 real machines. Each figure is the step in milliseconds over the next minute, for eleven moments of one recording. Placements were made afresh, at no cost.

| Machines kept | 29 | 26 | 23 | 20 | 17 | 14 | 10 |
|---|---|---|---|---|---|---|---|
| Two layers of regions | 76 | 54 | 49 | 49 | 49 | 53 | 67 |
| One region each | 95 | 50 | 47 | 46 | 46 | 52 | 66 |

The optimum is flat. We kept two layers, since one region gives some machines twice the bytes to save. The step is near the load plus 80 ms times the Euclidean norm of the kept machines' stolen shares, and the forecast has that form.

| Keeping 22, chosen by | ms |
|---|---|
| Any 4 s of the first minute, and never again | 51 to 53 |
| The last 15 s and the whole run, renewed each minute | 49 |
| The same, where a block waits for the one that is two before it, as it does under a cap | 50.4 |
| There, the whole run alone; the last 15 s alone | 51.5; 49.7 |
| There, knowing the next minute | 47 |

**We had expected that the choice must be renewed every minute. In this recording the first choice gives nine tenths of the gain,** since the sickest machines are sick throughout.

## The policy in the balancer's model

The model of `crates/balancer/tests` runs the real balancer task by task. Its world `globe+pausing+recorded+fresh` has 29 workers, tiles of 119 MiB, the recorded stolen times, and a pause of 27 s after each minute.
We made its sick machines' halos later until a step without the policy took about 70 ms. The figures are mean goodputs of eight seeds of 6,000 steps, so differences under 0.005 mean little.

| Design | Goodput | Cut links a worker |
|---|---|---|
| The balancer, knowing no sickness | 0.197 | 20 |
| Starting again without the sick, and no patch at a pause | 0.268 | 22 |
| Patches at pauses too, which also even the load to 1.5% | 0.252 | 30 |
| The same, if they cost nothing | 0.263 | 29 |
| A free placement afresh at each pause | 0.269 | 23 |
| Patches that leave up to 10% and 25% of excess | 0.256, 0.258 | 26, 24 |
| With 25%, and a smoother estimate | 0.263 | 23 |
| **As built:** the excess follows the waiting, and a patch must pay within a minute | **0.268** | 24 |

So patches at pauses gain nothing on this recording, and the first version lost 6% by them. They stay for the machine that turns sick later and remains so, which the tests show.

Before each rank's arrivals were rationed, a returning machine took over twenty cheap tiles, and stalls were priced at 12 to 14 s. With the ration they were 5 to 9 s.

## On real machines

One run, on 29 workers with one machine cut off, gave a goodput of 0.290 and the reference's digest. The job started again after 6.7 s without six machines.
Its step fell from 75 ms to 54 in the next seconds, against a forecast of 58, and the typical step of the run was 39 ms. No pause moved anything.
The plans that were refused had loads of 40 to 46 ms on their busiest ranks, where a placement afresh had 30 to 34. They were then allowed an excess of 25%, which is why that now follows the waiting.

## What went wrong

- An outcome was judged while a save ran beside the job. The slope fell to zero, and the policy wanted every sick machine back. It now waits for a comparable time.
- The hazard at first counted only sickness above the median. A bad minute for all machines then looked like a wrong forecast.
- Workers report the length of a pause after it, and the commit that ends it closes a window before that. One step of about 80 ms was measured as 31.
- Waits caused cannot be the only sign. On sound machines they gather at the longest tasks or the root of the tree, so they need stolen time or a long round trip to bear them out.
- In the simulator's seed 187809420, iterations of 68 s stayed on machines that were two and four times as slow. The job mostly waited, so a move was forecast to gain 1%.
  The gain of an iteration over 2 s is now in proportion to the busiest rank's relief, if the ranks' cheapest tiles differ twofold. The iteration fell to 41 s.
  We first tried that with no condition on the tiles. In an earlier course of that seed, on equal machines, it forecast 20%, and the iteration went from 48 s to 51.

## Joins, drift and late plans

`stencil bench scale --uneven`, with 24,000 partitions. Its time is simulated, and its moves take almost none.

| Case | Before | After | The change |
|---|---|---|---|
| 60 machines join 1,200: the step, from 20.8 ms | 43.2 until a second patch | 20.8 while they are empty, and 19.9 after 17 s | Newcomers join empty, and the balancer fills them |
| A load that drifts by 20 tiles in 1,000 steps: steps in 240 s, of 12,000 | 6,667 | 8,335 | A patch that holds halves the proof that it doubled |
| A planner that takes 10.5 s: the step | 45 ms | 21.4 ms | Only the sampling times out |

The planner also keeps its ranks in ordered sets, where it scanned them all for each move.

## Two margins of the other detectors

Two fault tests began to fail when the order of some messages changed.

- A link was down for 67% of the time, but its ends took turns in having something to deliver, so each reported 31%. The leader now counts the heartbeats in which either end reports a stall.
- A stuttering machine needed 16 s for a grant, and the job gave up on it after 12 s. That bound leaves 18 s for finding the stutter, so a stall that began later may now use them too.

## What is left

[A later entry](forecasting-a-choice.md) replaces the forecast above, and corrects what the second point says of a loss.

- **The other detectors of slowness stay.** They bound the time without a commit, also for a job with no balancer, and an empty rank still votes and joins in reductions. So leaving a nearly stopped machine empty would not replace them.
- **A rollback keeps the last choice,** and spreads the lost partitions by count. In the real run the steps of the minute after it were about a tenth slower than those before. A placement afresh would make every machine read 3 GB over its link, which takes about 12 s.
- Plans do not prefer the holders of a partition's saved bytes, and a slow disk is no sign of sickness.
