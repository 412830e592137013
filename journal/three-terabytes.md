# Toward 3 TB: half of it, on 500 machines

The first user has 3 TB on 1,200 workers. Earlier runs had either [that many workers](stalling-stores.md#on-300-machines), with 200 MiB each, or that much state for each of up to 250.

## The questions

One host cannot hold this state, and 32 machines have few sick ones. First, on 50 machines of two cores: do 24 partitions of 119 MiB fit 8 GiB of memory and 24 GiB of disk through two saves, a lost machine and a lost leader?
Then, on 1,000: does the job end with the reference's digest, and how much longer is the tail of each phase?

**1,000 machines could not be had.** That request exceeded what was left of our budget, and one for 903 was refused because at most 500 were available. So we ran **1.49 TB on 497 workers,** with the same share each. Three copies of two checkpoints of 3 TB would not fit their disks.

## The method

    bench/scoreboard.py run --hosts HOSTS --index N ... --cores 8 --rows largest --seeds S --version new=...

Each worker had two shared virtual CPUs and stood in for eight cores, so **its tasks slept, and the speed of steps is emulated.** The state, the saves and the faults were real. Three more machines ran the controllers.
One machine is cut off soon after the first save, and the leader 5 s after the rollback. The job ends after its second save.
A step's length cannot be foreseen on such machines, and a fixed number of steps could have meant one save or five. So the driver counts saves, and the reference is run afterwards for as many steps. It stays at most 64 steps ahead of the commits.

## The runs

**All four gave the reference's digest.** The first ran commit c812c6f6, and the others e40ef98a. The last is a repeat on the same machines, since the short cap had brought the first save before the balancer could act.

| | 50 workers | 50 again | 497 | 497 again |
|---|---|---|---|---|
| State, TB | 0.15 | 0.15 | 1.49 | 1.49 |
| Seed, and the cap | 301, 20 s | 304, 20 s | 305, 20 s | 306, **60 s** |
| It took | 124 s for 148 steps | 145 s for 631 | 144 s for 183 | **222 s for 912** |
| Goodput, emulated | 0.029 | 0.105 | 0.031 | **0.099** |
| The limit: the declared tasks, and two saves at the rate of the fastest machines, s | 73 | 90 | 76 | **96** |
| A step between saves: typical, against 24 ms | 45 | 52 | 101 | 106, and 192 for the slowest 1% |
| No new commit around the two losses, s | 52 | 13 | 18 | 17 |
| The least memory that any machine had free, GiB | 3.3 | 3.4 | 3.5, over both runs | |
| The least disk, GiB | 2.7 | 4.2 | 3.4, over both runs | |

| Phase, in seconds | Half had finished | 90% | The last | Acknowledged | Why the last were last |
|---|---|---|---|---|---|
| 50 workers: four saves | 32 to 37 | 34 to 40 | 35 to 42 | 36 to 42 | Little tail. They had 16 to 31% of their CPU stolen, as most did |
| 497, cap of 20 s: save 1 | 34.9 | 37.0 | 39.9 | 41.4 | They sent 6.5 and 7.4 GB, against a mean of 6 |
| Save 2 | 34.9 | 36.8 | 44.5 | 45.8 | One sent only 3.7 GB in that time |
| 497, cap of 60 s: save 1 | 36.0 | 38.1 | 42.9 | 45.3 | The same slow machine, and one with 43% stolen |
| Save 2 | 35.9 | 37.8 | 44.4 | 46.4 | The same slow machine |
| Two moves at a pause, of 9 and 2 tiles | 0.1 or less | 0.1 | 0.2 | | No tail. New owners now [read ahead](reading-ahead.md) |
| One of 55 tiles, with the short cap | 0.1 | 0.1 | 1.2 | | It had 28% stolen. The forecast was 4.9 s |

| Share of the 497 machines' time, in the last run | Computing | Sending | Stolen | Waiting | For what |
|---|---|---|---|---|---|
| Steps, by `stencil why` | 23 to 27% | 1% | 3% | **68 to 73%** | The busiest worker, which needed 72 to 85 ms a step |
| Saves, by Linux's counters | 57% | 12% in interrupts | 22% | 6% idle, 4% for disks | Little: the two CPUs are full |

**Saves scale.** Ten times the machines took a tenth longer, and the acknowledgement came at 1.19 to 1.31 times the median machine's finish. 82057b98 took 111 to 178 s on 250 larger machines.
The last run took 2.3 times its limit. A new leader took over within a second each time.

## What the runs found

- **A new leader paused the job to save what it had just restored,** which cost the first rehearsal 40 s. [That is mended](bugs/new-leader-saves-what-was-restored.md).
- **A young job made a stopping move of 21 s** in the first rehearsal, where it should have started again. [That is mended](forecasting-a-choice.md), and the second rehearsal started again.
- **At 497 workers the planner found no good placement, and this now stands in the way.** The mean worker needs about 28 ms a step. Its plans forecast 119 to 164 ms for their busiest worker, which is worse than the first placement's 72 to 88. Only a few small patches were better, so no sick machine was left out.
  We infer that memory is the cause: a worker may hold 30 tiles against a mean of 24, so cheap regions cannot take more, and mending an overfull plan piles up dear tiles. That was not traced. At 50 workers, with the same memory, starting again took a step from 62 to 44 ms.
  With that step, a long run's goodput would be about 0.31, against 0.13 at this pace (projected). Saves on two CPUs would still take two fifths of the time.
- **A stopping move of 15 tiles took 8.4 s** with the short cap, and a pause that began during it was withdrawn and begun again.

## What is still unknown

| Unknown | Why these runs do not answer it |
|---|---|
| The other half | No tail grew much from 50 machines to 497, but 1,200 were not run |
| Whether the network's core keeps up | A save of 3 TB sends 6 TB between machines. These sent 3 TB at about 0.6 Tbit/s. Only the user's own network can tell |
| What losing a zone costs | A tenth of the machines hold 0.9 TB of copies, and at most 256 repairs run at once, at 100 MB/s each: 35 s or more. The survivors' disks then need 6.7 times a machine's first share |
| Efficiency with real kernels | Sleeping tasks use no memory bandwidth, and leave the cores to the network |
