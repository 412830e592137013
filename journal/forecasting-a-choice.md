# Forecasting a choice of machines

## The problem

[Leaving sick machines](leaving-sick-machines.md) gave 1.75, 2.2 and 1.6 times the earlier goodput in [three real pairs](where-the-time-goes.md#after-leaving-sick-machines). Their logs show five faults. The policy that had them is commit 97e08a27.

| What was seen | The cause |
|---|---|
| Every run started again after four to eight committed steps, for a "slow machine" | Some machines needed four times the mean for their first steps, and were not slow after the restart. We take that for page faults in memory that the host had never handed out |
| One run started again five times in 21 s | The limit on restarts covered only placements afresh. A plan that refined could start the job again without limit, on 2 to 5 s of evidence |
| That run gave work back to all its sick machines | The first choice to be judged was meant to lower the hazard. But the estimates drifted up, from 0.20 to 0.28, while the wait fell from 36 ms to 21. Least squares read that as "sickness is free", and nothing was learnt until the next choice |
| Ten and eleven of 29 machines were left, and calm steps then took 50 ms | The forecast added load and wait. It saw waits of 20 to 30 ms where the step was almost all load |
| No pause evened out the load | There was always some choice of machines, and only its plan was made. When that did not pay, nothing was done |

**Wrong guess.** We had blamed the uneven load on the loss, whose partitions are dealt by count. But the busiest worker computed 34, 44 and 47 ms a step before the loss, and 34, 46 and 47 after it.
The means were about 28, 37 and 35. The 43 ms that we had quoted was the figure of a plan that was refused.

## What a step is made of

We cut the three runs into 46 stretches of about 9 s. Each has a step, the busiest worker's load, and the stolen shares of the machines with work. The table has the root-mean-square error of the step's logarithm, for the best factor of the hazard.

| The step is | Hazard as a sum | As a Euclidean norm | As a 3-norm |
|---|---|---|---|
| Load plus wait, as before | 0.137 | 0.135 | 0.139 |
| The Euclidean norm of the two | 0.092 | 0.074 | 0.078 |
| **Their 3-norm** | 0.100 | **0.067** | 0.066 |

The factor was 124 ms. The balancer already priced every other plan by that 3-norm, so there is now one forecast.

A choice also gains less than the estimates promise. The table has the hazard of the kept machines, as a share of that of all, in two recordings.

| Machines kept | 90% | 80% | 70% | 50% |
|---|---|---|---|---|
| 250 machines: estimated, and over the next minute | 0.64, 0.75 | 0.49, 0.65 | 0.39, 0.57 | 0.23, 0.44 |
| 32 machines | 0.50, 0.59 | 0.37, 0.48 | 0.28, 0.42 | 0.16, 0.29 |

That is a power of 0.55 to 0.75, so the wait is forecast to change by the ratio of the hazards to the power 0.6. Memories of 8, 15 and 30 s chose equally well.

## The design

- **An outcome can only lower that power, and only if the hazard moved as was planned.** It fades with each review.
- **One choice takes back a machine, and one more for every four that are empty.** That replaces the half share that a returning machine got. Transfers are still rationed.
- **A restart for a slow or sick machine is put off** for 4.5 s, and what was measured in the first 1.5 s is dropped. A job on sound machines starts again as early as before.
- **A choice and the plan for the present machines are made from one sample.** The second is used at a pause or a restart, if the first does not pay.
- **The cost of a choice includes the save,** which lengthens once the fullest owner has twice the mean machine's bytes.
- **A placement afresh that overfills a worker is mended,** where it used to be dropped. On 50 real machines with 8 GiB the balancer had made a stopping move of 21 s, forecast at 11, when the job was 8 s old.
  So on a slow network a restart is now preferred to a transfer that is forecast to take 0.6 times as long.

## In the model

The balancer's model gained cold starts, the loss of a worker, a lag of four steps, saves that wait for the fullest owner, sickness that hides on an empty machine, and the stolen times of 250 real machines. Its world `main` has them all:

    WORLDS=main WORKERS=29 ITERATIONS=4200 SEEDS=1,2,3,4 WITHOUT=nothing cargo test --release -p stencil-balancer -- --ignored --nocapture study

| World, workers, seeds | Goodput before | After | Step before, ms | After |
|---|---|---|---|---|
| `main`, 29, 16 | 0.233 | 0.242 | 57.2 | 54.9 |
| `main+calm`, with half the stolen time, 29, 8 | 0.263 | 0.288 | 49.1 | 44.8 |
| `main`, 250, 4, for 3,000 steps | 0.205 | 0.203 | 62.9 | 63.2 |
| `main+tight`, with memory for 25 partitions, 100, 4, for 3,000 steps | 0.193 | 0.211 | 64.3 | 62.0 |

One seed's goodput jumps by 0.03 with its number of saves, so the steps say more. The last row predates the last changes.
**At 250 workers the model shows no gain,** and it is kinder than real machines, which took 182 ms a step with no choice. In it, a choice was renewed in one run of four.

The changes were not all measured by themselves. These were, on `main` with 29 workers and 12 or 16 seeds, at different stages of the work.

| Variant | Effect | Kept |
|---|---|---|
| The new forecast and the first form of the put-off restart | Goodput 0.233 to 0.241 | Yes |
| A second restart must pay within one minute, not two; and a plain plan is judged from the same baseline as a choice | 0.234 to 0.241, and 1.0 restarts in place of 1.6 | The first. A choice that pays now simply comes first |
| Waiting 10 s before the restart | 0.241 to 0.227, since a restart was then often refused | No |
| Taking stolen time out of the partitions' costs | Step 54.6 to 54.1, and on a calm day 44.5 to 44.7 | No |
| Also giving sick machines less than their speed | 0.241 to 0.234 | No |
| Moving at a pause for 1.2 times the stall, not twice | 0.241 to 0.239, with 1.7 more patches | No |
| A power of 0.45 | 0.241 to 0.239 | No |
| No slack for whole regions; one memory of 25 s for sickness | Step 54.4 to 54.5; to 54.9 | No |

**At 1,000 workers** with memory for 25 partitions, a planner took 0.1 to 1.3 s on a crowded host. At first no placement without the sick was found: the ranks with most time to spare hold cheap partitions, and so have no memory left.
Once only ranks with memory were offered partitions, all four seeds left 110 machines, and their first steps took 80 ms against 108.

## What failed

- We first weighed an outcome by the planned change of hazard. In one seed other machines turned sick just after the choice, the power fell to zero, and the step stayed at 74 ms with no further choice.
- We first let the plain plan and the choice compete by their gains. The plain plan's forecast assumes that fewer partitions cure a sick machine, so it won, and the job started again twice.
  With one baseline for both, a job whose choice did not fit in memory kept its first placement, with twice the mean load on one worker.
- Adding 0.03 to an empty machine's sickness kept a recovered one out for good under the 3-norm. It is now a factor.

## On real machines

One run on 29 workers, on a calm day, gave a goodput of 0.367. It started again once, at 2.2 s, for its hot regions, and left no machine. The busiest load was then 23.3 ms, which no plan could lower, and a step took 33.
That run says nothing of the choice itself, except that it made none in vain.
On 50 machines of two cores and 8 GiB, the job started again once, at 14.6 s, by cost and without five machines. Its step fell from 62 ms to 44. The forecast gain was 45%, and the real one 30%.

## What is left

- **A rollback does not place afresh.** The real restores took 3 to 4 s, since most workers read their own disks. Reading a whole share over the link would take about 12 s.
  Dealing by count took the busiest load from 1.170 to 1.176 times the mean, over eight seeds of the model, and the next pause evens that out. So we did not build a plan by cost for losses or drains.
- The loss of an empty worker still costs a rollback, and a slow disk is no sign of sickness.
- A sick machine with costly partitions hides the wait, so the first choice can leave too few.
