# The new engine and the full-size job on separate machines

## The questions

One host of 32 cores cannot answer these. It cannot run 128 spinning cores or hold 235 GiB, and with 1,200 workers it is so saturated that the leader changes by itself.

**On sixteen machines of eight cores,** with three small ones for controllers. That is the fewest cores on which tasks of 20 µs can reach the target with an efficiency below 0.80.

1. Does a ring of 24,000 partitions, with a cap and checkpoints, run 4.8 million real tasks a second at an efficiency of 0.70? What does 2c8e4fa give on the same machines?
2. What is the highest rate with shorter tasks? The target is 20 million.

**On 300 machines of one core,** with three more for controllers. That is the shape on which 2c8e4fa failed, and its 4 GiB a machine are what made it fail.

3. Does [placing by cost](placing-by-cost.md) raise the ocean's efficiency with 25 GiB from 0.79 to 0.92?
4. With 235 GiB, do [bounded moves](bounded-moves.md) end the rollbacks that no fault caused? How long does starting again take?
5. Does that job give the same digest after losing a whole [zone](zones.md) and the leader?

**On 40 machines of one core,** with the same share of the job on each. This was asked after the run with 235 GiB had rolled back twice. A quarter of the stores had stalled there, so 40 should show it.

6. Do a machine's own transfer threads keep its node from running during a save at full speed? Does a lower priority for them, on every other machine, end the stalls there?
7. Question 5, at this size.

All runs are of commit 4f84e802, on shared virtual machines with a round trip of at least 2 ms. Their traffic passes through tunnels that use their own cores.

## Tasks a second

    stencil bench ring --grid 155x155 --steps 1000 --task-us 20 --checkpoint-every 5 --use-workers 16

The runs are **real**, with the default cap of 60 s. Those with shorter tasks saved every 2 s. The builds took turns in the first two rows. Every run gave the reference run's digest.

| Build | Partitions | Task | Million tasks a second | Efficiency | Core time waiting for halos |
|---|---|---|---|---|---|
| 2c8e4fa | 24,025 | 20 µs | 2.73, 2.65, 2.31 | 0.43, 0.41, 0.36 | 35 to 36% |
| Now | 24,025 | 20 µs | 3.42, 3.48, 3.35 | 0.53, 0.54, 0.52 | 19 to 22% |
| Now | 24,025 | 5 µs | 4.07 | 0.16 | 51% |
| 2c8e4fa | 24,025 | Empty | 2.36 | | 86% |
| Now | 24,025 | Empty | 5.64, 6.15, 4.28 | | 78 to 83% |
| Now | 96,100, for 250 steps | Empty | 11.5, 8.9, 9.0 | | 65 to 67% |

**Both targets are missed.**

A task of 20 µs takes about 26 µs of a core, so 128 cores could run 4.9 million a second if they never waited. Imbalance takes a further 6 to 7%. The tunnels took about 0.4 of a core on the machine that we looked at.

With empty tasks a launch takes 4 to 6 ms, and cores mostly wait for halos. Every launch needs its neighbours' last one, so 20 million a second would leave 1.2 ms for each, which is about one trip across this network.
Four times the partitions gave only 1.5 to 2 times the rate, so latency is not the only limit. We did not separate the tunnels' share from that of the worker's own path for halos.

## 300 machines

    stencil node --workers 4 --cores 8 --zone ZONE      # ten zones of 30 machines
    stencil bench ocean --grid 222x154 --task-us 100000 --kernel wait --seed 5 --state-mib 1 --steps 60 --warmup 12 --checkpoint-every 20
    stencil bench ocean --grid 222x154 --task-us 100000 --kernel wait --seed 5 --state-mib 10 --steps 90 --warmup 12

The tasks sleep, so the speeds are **emulated**. Each job ran once.

**With 25 GiB** the digest was the reference run's. The job started again by cost after 12 s, and made no other patch. Its efficiency was **0.917, just under the target of 0.92**, with 5.8% lost to imbalance and 0.7% to halos.
The 0.79 of 2c8e4fa had a warm-up of 6 steps and not 12. By the times of its commits, this run would have given about 0.89 from step 6. Goodput rose only from 0.70 to 0.71, since starting again costs so short a job what it gains.

**With 235 GiB the job rolled back twice with no fault, so that target is missed.** We stopped it after 230 s, with 56 of 90 steps committed and 15 saved. It gave no digest, and the loss of a zone and the leader was not tried at this size.

- Memory is no longer the cause. No worker was killed, and the largest held 729 MiB for 282 MiB of fields. The restart came after 13 s, and the next step was committed 8 s later.
- The first save was paced, and took 41 s. The job was then to be paused for each save, at full speed.
- The second and third saves each ended in a rollback after 13 to 14 s, because one machine "fell silent". It was a different machine each time, and it was back within 2 s.
- In those saves and the fourth, writers gave up on a store 259 times, since it was "silent for 8s". That touched 82 of the 300 stores. The fourth save was still rebuilding such copies after 37 s.

## Why the stores stall

This is what those runs showed. [Later ones](stalling-stores.md) found three causes, refuted the inference about silent machines, and met the target with 235 GiB.

**Wrong guesses.** We first blamed the network, but 52 of the 259 stalls were between a worker and the store on its own machine. No machine was short of memory, and only four of the 82 had run short of memory for TCP.
We then blamed the transfers' priority, whose [lowering had just been deleted](cheap-saves.md#priority).

On 40 machines, with `--grid 81x56 --state-mib 10 --work-lost-max 15`, a probe read the state of every thread of each node every 0.4 s. Every other machine had its transfers at a niceness of 5.
In the first three saves, 16 stalls were at four of those stores, and 33 at seven of the others. So priority is no cure. No machine fell silent in this run, and no virtual machine froze for more than 0.04 s.

**The stalled sessions were waiting in `mmap`.** When a save at full speed began, up to 32 of a node's threads queued for the lock on its address space, while others were pinning pages for direct transfers.
On the worst machine that queue shortened by about two threads a second, and lasted 17 s. Each holder of the lock must first wait for the one core, behind 20 to 50 other threads.
A store maps a new block of 2 MiB for each file, and keeps only 16 spare ones (`crates/checkpoint/src/disk/blocks.rs`), so every such save maps and unmaps blocks. We take those to be the calls, but took no stack traces.

The store's listening thread was seen in that queue for 1.2 s, and one node's main thread for two readings in a row. We **infer** that a longer wait of that thread made the two machines fall silent. The probe never caught one of 3 s.
The remedy to try first is to map a store's blocks once, before any transfer. A heartbeat that shares no address space with the store would be safe from the whole class.

The fifth and sixth saves on the 40 machines failed, each because a disk of 8 GiB was full. The job finished, with a digest that we did not check. We did not see what filled the disks.
Six times the mean machine's state is only 4.7 GiB, but placing by cost gave some machines about a third more than the mean.

## Losing a zone and the leader, on 40 machines

The job was `--grid 81x56 --state-mib 6 --steps 90 --warmup 12` with the defaults: 3,176 partitions and 18.8 GiB, in ten zones of four machines. After its first save we destroyed one zone's machines, and then killed the leader.
It rolled back once, from step 52 to step 20, and **gave the reference run's digest** with no operator. No new step was committed for 57 s, and its goodput was 0.52. It ran once, and none of its saves paused the job.
