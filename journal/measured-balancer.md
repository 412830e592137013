# A balancer that measures by iteration, and distrusts its own plans

This describes the second balancer, which has been removed, so the files that it names are no longer in the tree. [Another](refining-balancer.md) has replaced it.

**Problem.** Other people's workloads broke [the first balancer](wary-balancer.md). It read load from wall-clock windows, so
run-ahead looked like noise. It forgot everything at each graph edit, knew nothing of stages, and told users that machines with
costly partitions were slow. With 119 MiB partitions it took checkpoints for slow machines and moved 244 partitions of an even job.

## Design

| Question | Answer | In `crates/balancer/src` |
|---|---|---|
| Who is busy? | A report counts only the tasks of the orders that it reports, so ranks are compared over the same iterations | `measure/watch.rs` |
| What does a partition cost? | For each stage, the mean time of a run over the mean gap between runs. It travels with the partition | The worker's `engine/stages.rs` |
| What was stolen? | The worker reads its threads' waits for a CPU, and the hypervisor's steal. That share is subtracted | The worker's `runtime/stolen.rs` |
| Is a machine slow? | Only if all its tasks changed together and its neighbours' did not, or partitions changed as they moved. It is never reported | `measure/speed.rs` |
| Where should partitions go? | One annealer, from the present, a compact and a scattered placement. One model of an iteration judges all three | `search` |
| Is it worth it? | The gain, for as long as the imbalance is expected to last, must be twice the stall | `policy/mod.rs` |
| Was it? | The clock decides. The next patch waits until this one has paid, with 1.5% of the job's time to spare | `policy/trial.rs` |

The aim was a smaller balancer, and that was **missed**: it has about 2,200 lines against 1,859. It has one search and one configuration
type, and about 20 constants of its models are still in their own files.

## Results

On one host, see [the table](earlier-results.md#the-balancer). For slow networks, placements of an ocean on 56 workers were fed to
a separate task-by-task model that had been fitted to real machines (**projected**, three seeds, moves not charged).

| Placement | Goodput | Cut links a worker | Peers a worker |
|---|---|---|---|
| By count | 0.445 | 18 | 4.0 |
| That model's imitation of the first balancer | 0.519 | 29 | 11.8 |
| Improved from the present placement | 0.528 | 23 | 6.8 |
| Compact, with all links priced alike | 0.534 | 23 | 5.4 |
| **Compact, with cuts kept off costly pairs** | **0.556** | 21 | 5.1 |
| Scattered at random | 0.454 | 79 | 42.7 |

A compact cut moves twice as many partitions, so a job of 2,000 steps with 16 MiB partitions chooses it only sometimes (0.532).

**Real,** on 24 machines with an early version, one run each, where noise is about 5 points: the ring gave 0.854 against 0.757. The ocean
gave 0.549 against 0.568 for the first balancer and 0.50 with none, so **no gain was shown**. Two faults appeared. The first patch came after
3 to 4 s at half speed; the wait is now at most 1 s, with one search in place of three. And with 119 MiB partitions, even load left
workers with 1.4 to 4.0 GB, which doubled the length of checkpoints; the search now prices that. Neither fix has been run on real machines.

## What each heuristic is worth

**Projected** by the model in `crates/balancer/tests`: 16 workers, two seeds, points of goodput on switching one heuristic off
(`balancer-ablation.txt` in 46e52b2). The shapes `coast`, `blast`, `tail` and `phases` were not used for tuning.

    WORLDS=coast,blast+shared WITHOUT=nothing,drift WORKERS=16 SEEDS=21,22 ITERATIONS=1600 \
      cargo test --release -p stencil-balancer study -- --ignored --nocapture

| Switched off | Largest loss | Largest gain |
|---|---|---|
| The whole balancer | -40.2 `coast+unlike` | **+7.0** `blast+wide` |
| Scattering | -15.4 `blast` | +2.5 `blast+wide` |
| Stages | -13.9 `phases` | |
| Inferring speed | -11.9 `coast+unlike` | +5.8 `blast+wide`, +2.2 `phases` |
| Speed from a step at the border | -5.0 `coast+unlike` | |
| Subtracting stolen time | -5.9 an even job with checkpoints | +1.7 `coast+shared+slowed` |
| A margin for stolen time | -3.1 the same | |
| Prices that follow latency | -5.9 `blast+shared` | |
| A surcharge on costly pairs | -5.9 `blast+shared` | +1.3 `phases` |
| Detecting drift | -5.8 `blast+shared` | +3.3 `blast+wide` |
| Watching longer before a dear move | -3.7 `blast+shared` | |
| Reversing a harmful patch | -5.8 `blast+wide` | |
| Pausing until a patch has paid | -3.8 `blast+wide` | |
| Spreading long partitions | -2.2 `coast` | +0.4 `tail+slowed` |
| The compact start | -0.7 `tail+slowed`; -1.6 on `coast` with 56 workers, in the separate model | +0.5 `phases` |
| A margin during checkpoints | None | |

The last row fails the rule for keeping a heuristic. It stays because the model's checkpoints are invented, real ones take time that the
worker cannot measure, and that harm was seen on real machines. The prices of halo bytes and of uneven state came later, and are not in the table.

## Where it misses

- `blast+wide` is 12% slower than with no balancer. Its links cost 0.6 ms that nothing reports, and its work grew during the trial, so one
  seed kept a harmful scatter. Workers now report the size of their halos, which covers the likeliest such cost.
- Where costs move and scattering is too dear, a fitted placement can outstay its use and end up worse than the first. `blast+bulky` is 0.5% slower
  than with no balancer over three seeds on 8 workers, 6% on the worst, and 3% on 16 workers. A return to even counts should be a fourth starting point.
- A hot region that jumps every 30 steps loses 8.6% to imbalance, and `blast` 9.3%. Twenty partitions are a coarse sample of a sharp edge.
- A slow drift on a slow network gains nothing, and single runs lose up to 7%.
- A slowed worker is relieved after about a second, but its patch then waits behind 24 slow iterations of grants.
- Costs are averaged over six iterations, which is noisy for short tasks. An even ring of 200 µs tasks on an overloaded host once got a needless patch.
- With 1,200 workers the first search takes about 390 calls, and the longest took 96 ms on a very busy host.

## What failed, and wrong guesses

- Dealing compact blocks of tiles to the workers in turn made a poor scatter (11% imbalance), and fitting it to the measured costs made it
  worse. A lattice that ignores costs gives 4 to 5%.
- A plan that suits the mean of recent surveys was expected to reveal moving costs by suiting each one badly. It did not, since the future
  lies outside their range. Drift is now measured directly, as the change that neighbours on different ranks share.
- Capping the predicted present time by the clock seemed safe. With a gloomy estimate of latency it stopped all balancing of the ocean.
- A hot region that covered whole workers was taken for their slowing, which hid its drift, until their neighbours were consulted.

**Room left.** `Balancer::transfer_ms` is the only place that prices a move. A swap with a spare would be another `Advice`, from `Costs::slowness`.
