# The balancer: trade directly with the idlest workers

This describes the balancer of commit 80b0278, whose code and tests are in that commit. [Another](measured-balancer.md) has replaced it.

**Problem.** An iteration takes as long as its busiest worker. With costs from 0.5 to 2 in a few hot
regions, a placement by count leaves that worker at 1.4 to 2 times the mean. Moves are dear (a 16 MiB
partition is a tenth of a second at 150 MB/s, and the job soon waits for it), and a hot partition is a
tenth of a worker's load, where we want to be within 2 or 3%.

## Three ways, on a model

`crates/placement/tests/placement/run.rs` models a job: 20 partitions a worker, 16 MiB each, 2% noise,
and a patch stalls everyone for as long as the busiest worker's transfers take. All figures here are
**projected** by it, over a run of 60 s. The rivals are in commit 74b1047
(`STENCIL_RIVAL=diffusion|recut cargo test --release -p stencil-placement study -- --ignored --nocapture`).

- **Diffusion** passes border partitions to lighter neighbours until none can go, then swaps with neighbours.
- **Recut** cuts the first placement's curve again by cost, then polishes with direct trades.
- **Direct**: the busiest worker gives or swaps with a neighbour or one of the idlest workers anywhere.

| Hot spots | Workers | Off: max/mean | Way | Max/mean at 3 s | At 60 s | Moved | Cut links | Goodput |
|---|---|---|---|---|---|---|---|---|
| Still | 8 | 1.44 | diffusion | 1.017 | 1.017 | 18% | 1.17x | 0.960 |
| | | | recut | 1.014 | 1.014 | 21% | 1.67x | 0.965 |
| | | | **direct** | 1.016 | 1.016 | 8% | 1.45x | **0.970** |
| Still | 56 | 1.89 | diffusion | 1.062 | 1.041 | 49% | 1.12x | 0.894 |
| | | | recut | 1.020 | 1.020 | 69% | 1.11x | 0.907 |
| | | | **direct** | 1.024 | 1.024 | 12% | 1.34x | **0.953** |
| Still | 1,200 | 1.96 | diffusion | 1.272 | 1.272 | 87% | 1.18x | 0.726 |
| | | | recut | 1.051 | 1.026 | 101% | 1.47x | 0.877 |
| | | | **direct** | 1.038 | 1.019 | 15% | 1.32x | **0.940** |
| Cross the world in 1,000 s | 56 | 1.89 | diffusion | 1.074 | 1.128 | 70% | 1.19x | 0.817 |
| | | | recut | 1.042 | 1.043 | 88% | 1.27x | 0.876 |
| | | | **direct** | 1.037 | 1.018 | 27% | 1.44x | **0.919** |
| In 200 s | 1,200 | 1.96 | diffusion | 1.357 | 2.748 | 311% | 1.24x | 0.333 |
| | | | recut | 1.233 | 1.223 | 126% | 1.62x | 0.454 |
| | | | **direct** | 1.111 | 1.079 | 65% | 1.63x | **0.797** |

**Choice: direct.** Diffusion stops at a slope of one partition per border, which adds up across a wide
hot region, and both rivals shift nearly every partition to relieve a few. The price is a third more cut
links, which this model does not charge for. If halos are so large that this matters more than stalls,
recutting once at the start would be the thing to add: at 56 workers it kept the cut at 1.11x.

## What else mattered

- **Reports are the trigger, and cost nothing.** A member's busy time over wall time gives its load with no
  count of iterations. It must stand out in two windows in a row, by 2.5% plus twice the typical change
  between windows. Only then is anyone asked about partitions, and only the busy, their neighbours and
  enough of the idle. An effort that comes to nothing doubles the rest before the next, up to ten minutes.
- **A slow machine can hold up the job with cores to spare.** At a third of the speed an 8 ms partition takes
  24 ms, and the iteration should take 20. So a slow machine gets only cheap partitions, or none.
- **Speed.** A jump in cost all along a worker's border hints that it is slow; a partition's change of cost
  when it moves proves it. So the balancer measures once more after every patch.
- **Stop the search at its best point,** counting the stall. The last trades often made one worker's
  transfers longer for a small gain. With fast drift on 56 workers this raised goodput from 0.836 to 0.870.

## What failed

- Swapping any two partitions whose measured costs differed chased noise: with equal partitions and one
  slow worker of 8, it moved 35% and tripled the cut. Requiring a 12% difference made that 13% and 1.74x.
- Windows that doubled up to 2 s reacted late to drift (0.826 on 56 workers). Now they grow with the age
  of the placement (0.836).
- A slow machine that recovered stayed underused, as its partitions just looked cheap. A fall in all of a
  slow member's costs is now put down to speed.

**Left undone.** With 15% noise it stops near 1.2 on 56 workers or more. It does not extrapolate a drift, so it
is always half a period behind.

## Live

`bench/balance.py --steps 1200`: ocean, 160 partitions of 1 MiB on 8 workers of 8 slots, 2 ms `wait`
tasks. **Emulated**, on a 32-core host whose load average was 70 to 250 from other work. Figures are efficiency
over the best possible, for seeds 1, 2 and 3; every digest matched the reference.

| Case | Balancer off | On | On, in an earlier set of runs |
|---|---|---|---|
| Hot spots stand still | 0.67, 0.69, 0.53 | 0.900, 0.896, 0.894 | 0.80, 0.81, 0.80 |
| They cross the world in 4,750 steps | 0.56, 0.70, 0.58 | 0.860, 0.871, 0.840 | 0.74, 0.78, 0.75 |
| One worker at a third of the speed | 0.31, 0.63, 0.20 | 0.886, 0.915, 0.892 | 0.81, 0.81, 0.92 |
| Still, 56 workers, 6 ms tasks | 0.49, 0.49, 0.49 | 0.931, 0.931, 0.852 | |

The two sets used the same binary, so the host decides ten points. The aim of 0.90 with drift or a slow worker
was **not shown**. Part of the gap is not the balancer's: in one traced run cores were busy 0.965 of the time
and max/mean was 1.013, yet efficiency was 0.914, as tasks took 5% longer than they declared. Drift costs about
four more points, since a patch lands some 25 iterations after its measurement, behind the outstanding grants.

An even load was not enough: see [long-partitions.md](long-partitions.md). That change came after the comparison
above and also made the model's hot regions wider, so today's `study` test prints lower goodput
(still: 0.975, 0.944 and 0.916 on 8, 56 and 1,200 workers; fast drift: 0.911, 0.792 and 0.601).

## Later

Noisy machines needed more care: see [wary-balancer.md](wary-balancer.md). It also aims patches ahead of a drift. With real kernels on an idle
machine (6 workers of 4 cores), drift then gave 0.933, 0.945 and 0.930, and a slow worker 0.909, 0.950 and 0.926 (`bench/results/balance-spin.txt` in commit 46e52b2).
Before, the one undisturbed run with drift gave 0.900. Emulated on a busy host, drift still gives only 0.855 to 0.874, and a slow worker 0.810 to 0.904.
