# Place by measurement before there is state to move

**Problem.** [The small balancer](refining-balancer.md) left five things open. At full size its first patch stalled a job for 8 to 17 s. It undid good patches on noisy machines, once
leaving an 85% imbalance in place for 47 s. Unlike machines settled at 1.5 times the best step. It never scattered a moving load. And scattering took one long turn of the leader.

The rivals below are in the commit "Try planning off the leader's thread, cutting afresh and starting again, with rivals behind variables".

## Speeds before the first move: start again

A probe can run before there is state, but it [agrees only loosely](refining-balancer.md#how-to-know-a-machines-speed) with the kernel, and knows nothing of hot spots.
The job's first iterations know both. They also make the state, but until a checkpoint is saved the controllers hold the whole history, so that state can be made again anywhere.
The first patch is therefore a rollback to the start under the new placement, if that is clearly quicker than the transfer. It needed no new path in the workers.

**Real,** on 16 separate machines: the ocean with 16 MiB partitions, 550 steps, variants in turn. Goodput, and in brackets the efficiency after the warm-up.

| First patch | Seed 1 | Seed 2 | Seed 3 | Moves |
|---|---|---|---|---|
| Groups are handed over, and sent | 0.590 (0.629) | 0.639 (0.678) | 0.640 (0.665) | 43-53 |
| **The same moves, by starting again** | 0.661 (0.688) | 0.643 (0.666) | 0.658 (0.684) | 40-53 |
| The whole job is cut afresh, by starting again | 0.619 (0.640) | 0.615 (0.633) | 0.712 (0.745) | 209-271 |

Starting again lost 0.4 to 0.5 s, where sending is priced at 1 s. Most of the difference in seed 1 is noise. For the tracer kernel at 2.4 GiB a worker it lost under 2 s,
where transfers had taken 8 to 17.

The price is that kernels run twice in a job with no faults. The contract allows that, but prints repeat, so a job whose transfer is brief never does it.

**Wrong guess.** We expected cutting afresh to win once its moves were free, since it had the better steady efficiency in two seeds of three before. It won one seed of three here, and it lost by
2 points on 56 workers in the model of `crates/balancer/tests` (**projected**). It also raises the fullest worker's bytes by 60% against 30%, which lengthens checkpoints. It was removed.

## Whole cores for long partitions

A worker's time was its task time divided by its cores. But ten partitions that each take most of an iteration need two rounds of eight cores, since each waits for its neighbours.
Now, if long partitions outnumber the cores, half a task's time is added. **Emulated,** on eight machines that differ 2.5-fold and hold still, as a multiple of the best step:

| Added | Long partitions on a slow machine | Step |
|---|---|---|
| Nothing | 10 or 11 | 1.50, 1.51, 1.52 |
| **Half a task** | 8 | **1.17, 1.17, 1.18** |
| A whole task | 8 | 1.18, 1.18, 1.18 |

The model of the tests had shown no such loss, as it has four stages an iteration.

## One verdict on a patch

On 20 real machines, five or six lost 5 to 35% of their CPU in episodes of 10 to 60 s, and the step wandered from 28 to 48 ms under any placement. A running account of lost time convicted
the first patch within 419 ms, probably for its new connections and fresh memory, and convicted small patches on noise. Three earlier remedies had each added a threshold to that account.

The account is gone. A patch is judged once, after seconds, by the faster half of that time. Noise only adds time, so a patch that does harm is slow in both halves. A patch must also promise more than the
measured wander of the job's pace. The measured rate of transfers went too: nothing had shown it to matter.

## Choosing a style

Before the first launch, the round trip and the size of halos are known, and the length of tasks is not. Either choice can therefore be wrong, and the question is which mistake is cheaper.
A short job whose load grows loses 7% in its first four steps if it begins compact. A job of short tasks that begins scattered loses a tenth of a second before it is gathered.
So Python jobs with small halos begin scattered. Compiled kernels can take microseconds, and begin compact.

**Wrong guess.** We blamed the missed scattering of moving loads on hot regions that looked like slow machines. The first cause was simpler: a grid with corners has eight links a tile, which priced
scattering at 6.4% against a limit of 3.5%. That limit is right for a load that stands, which one small patch evens out. So it rises to 12% once a patch has failed to last.

Speeds were wrong in another way. They were discounted by a fixed amount, which read a twofold difference as 1.6, and still took random costs for speeds. The discount is now a threshold that
follows from how badly the steps fit.

## The network as a resource

With the tracer kernel at 19 ms a step, five patches promised 23 to 49% and gained nothing. Each machine there sends about 2 MB of halos a step, which is near what those networks carry. So a worker's time is now
at least its halos' bytes over an assumed rate, 384 KiB for each round trip. That this was the cause is an inference. The rate is not measured.

## Off the leader's thread

Planning was cut into slices of bounded effort, but a whole layout could not be. It now runs on another thread, and the slicing is gone. The simulator runs it at once, so it stays deterministic.
The turn that applies a patch still takes time in proportion to its moves.

## What else failed

- **Scattering only once an imbalance has come back.** It would spare a load that stands, such as the emulated ocean on shared CPUs. But the model's ocean then fell below 0.95, and three other requirements failed.
- **Counting noise against a scattering.** A moving load makes the workers' loads waver, which discounted the very patch that ends it. Moving regions gave 0.68 to 0.75 on a noisy host, and were never scattered.
- **Scattering a job that had declared no kernel yet.** An upload places a job, so C jobs with a mask began scattered, and ran up to 1.7 times as long. They now begin compact.
- **A hash map for the owners of partitions** saved 25 lines. A patch in a job of 240,000 partitions then took longer than with pages in seven pairs of seven, so the pages are back.

## Misses

- **No gain was shown for the tracer kernel at full size.** On those 16 machines a prototype patched in one run of four, and then took 72.6 ms a step against 76.6 with no balancer. In that run loads wavered by 15% within a second.
- Speeds that waver by 25% still settle at 1.26 to 1.43 times the best step.
- Whether the tracer kernel now stays within 2% of no balancer has not been run on separate machines.
