# What is unknown about 3 TB on 1,200 workers

No run has had both the first user's number of workers and its state for each. [One](stalling-stores.md#on-300-machines) had 1,200 workers with 200 MiB each, and [others](main-job-on-machines.md) had up to 24 with 2.4 GB each.
Everything here is **projected**, and none of these runs has been made.

| Unknown | Why the smaller runs do not answer it | What would |
|---|---|---|
| How long a save takes | It lasts as long as the slowest and fullest machine needs. On eight machines the fullest sent 1.3 times the mean. The worst of 1,200 may pass the 5 s after which a late holder is replaced, which adds load | Many machines at full size |
| Whether the network's core keeps up | A save sends 6 TB between machines that a hash has paired. In 15 s that is 3.2 Tbit/s. No run has sent more than 0.5 TB | Only the user's own network |
| What losing a zone costs | A tenth of the machines hold 0.9 TB of copies, and at most 256 repairs run at once, at 100 MB/s each: 35 s or more. The survivors' disks then need 6.7 times a machine's first share | Many machines at full size |
| Whether memory stays under 2.1 times the state | Workers of 1.3 to 3.4 GiB held 2.1 to 2.2 times that after six rollbacks. Placing by cost gave some of 300 machines a third more than the mean | The same |
| What starting again by cost takes | Every worker fills its fields anew, twelve times as much as on 300 machines | The same |
| Efficiency with real kernels | Sleeping tasks use no memory bandwidth, and leave the cores to the network | 9,600 dedicated cores |

## The smallest run

A worker of 2.5 GB needs 5.3 GB of memory and 15 to 20 GB of disk. Our shared machines have 4 GiB for each core, and 24 GiB of free disk whatever their size. So each worker needs a machine of two cores, and its tasks must sleep.
A run needs about ten minutes: to start, to save twice, to lose a zone and the leader, and to save twice more. Starting the machines takes a minute, and another for each hundred.

| Run | Cores, with controllers | Minutes | Core-hours | Answers |
|---|---|---|---|---|
| 100 workers, 250 GB | 212 | 12 | 42 | Memory, disks and starting again; and the trend of the slowest save from 8 and 24 machines |
| 1,200 workers, 3 TB | 2,412 | 23 | **925** | Also the slowest save, and the limit on repairs |

The second is more machines than we can have at once, which is 1,000. The first should come first, since a fault that it finds costs a twentieth as much. Neither says anything of the user's network or kernels.
No host holds the reference run, so the digest would be checked [as for 235 GiB](stalling-stores.md#on-300-machines).

## The questions for the real runs

One host cannot hold this state, and 32 machines have few sick ones. First, on 50 machines of two cores: do 24 partitions of 119 MiB fit 8 GiB of memory and 24 GiB of disk through two saves, a lost machine and a lost leader, and how long does each phase take on such machines?
Then, on 1,000: does the job end with the reference's digest, and how much longer is the tail of each phase?
