# The main job on separate machines, with the new engine

## The questions

The targets name their numbers of machines, and one host has neither their cores nor their network.

1. On 56 machines of eight cores, is the headline's goodput 0.62 on fixed tiles and 0.80 on automatic ones? What does 80b0278 give on the same machines?
2. On 24 of them, is goodput at full size 0.70?
3. On 16, does a step of the quarter-degree ocean take 100 ms, and does it survive the loss of a machine with ghost zones? Does the ring run 4.8 million tasks a second at an efficiency of 0.70?

**Every target of speed was missed, and every run that finished gave the right digest.** The runs are **real**, on shared virtual machines with a round trip of 2 ms. A probe read each machine's *stolen time*, which is the share of its CPU that other tenants took.
It moved from machine to machine within minutes. We replaced the worst machines twice, which did not end it. The jobs on 24 and on 16 machines ran at the same time, and their controllers shared three machines.

## The headline

| Build and tiles | Seed | Goodput | Stolen from the three worst machines, % | Waiting for halos | Imbalance | Checkpoints and moves |
|---|---|---|---|---|---|---|
| 80b0278 | 11 | 0.238 | 55, 43, 32 | 0.33 | 0.22 | 0.16 |
| | 12 | 0.417 | 13, 9, 8 | 0.32 | 0.12 | 0.07 |
| | 13 | 0.322 | 29, 12, 9 | 0.34 | 0.20 | 0.10 |
| Now, fixed | 11 | 0.244 | 40, 36, 29 | 0.50 | 0.11 | 0.10 |
| | 12 | 0.310 | 29, 17, 13 | 0.39 | 0.15 | 0.09 |
| | 13 | 0.198 | 43, 41, 34 | 0.38 | 0.11 | 0.29 |
| Now, automatic | 11 | 0.339 | 42, 24, 21 | 0.30 | 0.14 | 0.12 |
| | 12 | 0.236 | 40, 24, 17 | 0.26 | 0.16 | 0.29 |
| | 13 | 0.211 | 56, 54, 37 | 0.36 | 0.21 | 0.14 |

We stopped an earlier series after seed 11, to replace a machine that had lost 45% of its CPU. Its three runs gave 0.353, 0.224 and 0.236, in the table's order.

**The roofline.** Only 3 to 6% of all CPU was stolen. A job that kept in step with the worst machine could reach 0.45 to 0.87, and one that left out the worst five of 56 would give up 9%.
We got about half of the first. We infer that a machine which loses its CPUs for milliseconds at a time also delays every halo through its tunnel. No machine was quarantined, and the balancer made at most two patches after its first.
**So the next step is to leave out such a machine,** judged by the waits that it causes. It would have to act within seconds, since the disturbance moves.

Goodput follows the stolen time in both builds, and 80b0278 had the two quietest turns. That may hide a real loss, which only quiet machines can show.

## At full size

    stencil bench ocean --grid 33x21 --seed 21 --state-mib 119 --tiles auto --steps 7500 --warmup 750

| Machines | Stolen from the worst | Pause for a save | Goodput |
|---|---|---|---|
| First set | 42% | 46 to 54 s | Stopped at step 2,286 after 420 s, and again at 1,232 after 170 s: about 0.11 and 0.15 |
| With five replaced | 20% | 28 to 43 s | 0.312. A second run was stopped in its first save, for lack of time |
| [Eight others](churn.md#questions-for-separate-machines), with a third of the job | | 13.5 and 13.9 s | 0.70 and 0.62 |

The run that finished lost 0.39 to checkpoints, 0.12 to imbalance, 0.12 to halos, and 0.06 to tasks that ran long.

**The roofline.** A goodput of 0.70 needs a pause of about 10 s. On the eight machines a tunnel carried 550 MB/s, with its one thread nearly always busy, so the fullest machine's 6.3 GB needed 11.5 s of the 13.5.
On the 24, machines sent 3.4 to 7.3 GB at only 150 to 350 MB/s, and the slowest set the pause. Equal shares would send 5.7 GB each, and save a fifth. Beyond that a save must send fewer bytes.

**Relieving slow machines makes saves slower.** On the first set the balancer gave one worker 4.5 GiB, nearly twice the mean, and the pause waits for the fullest.

## The ocean and the ring

    bench/python/global_ocean.py --steps 200 --warmup 60 --checkpoint-every 20
    stencil bench ring --grid 155x155 --steps 1000 --task-us 20 --checkpoint-every 5

[The performance page](../docs/performance.md#tasks-a-second-on-separate-machines) has the runs of commit 762cee53, in which the two worst machines lost 25% and 20%.
Before two machines were replaced, one lost 37%. Commit ebaee58d then ran 1.23, 1.54 and 1.16 million tasks a second, and its ocean was stopped at step 166 after 150 s.

**The ocean survived the loss of a machine** with ghost zones on, with no new commit for 21.5 s. Its kernels were compiled beforehand by `--prepare`, and not by `stencil.build`.
In its quickest run a machine sent 10 to 20 MB a step, checkpoints included. At the rates above that is 30 to 130 ms, so these links leave little room for 100 ms. We did not trace the rest.

**The ring's** tasks took 28 to 34 µs of a core, so 128 cores could run 3.8 to 4.5 million a second if they never waited. They waited for halos for 23 to 37% of their time, and imbalance took 9 to 18%.
