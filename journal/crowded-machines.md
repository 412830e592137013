# Twenty workers on a machine: the limit was not the transport

**Problem.** The emulation of the whole shape puts 20 workers of 8 slots on each 8-core machine, with 2 ms `wait` kernels. It
aims at efficiency 0.90, and had reached 0.707 on 8 machines. We expected the cost of packets to be the cause.

Every figure is emulated, from 80 workers on four 8-core virtual machines, in runs of 3 to 13 s with the options taken in turn.
The balancer was off. The runs are in `bench/results/transport-4-machines.jsonl` in commit 46e52b2, and every digest matches the reference.

**What the profile shows.** A machine is about 60% busy, at 65 to 75 µs a task. Sending takes about 8% of the machine, the tunnels
and their kernel threads 8%, encryption 0.5%, and sleeping and switching threads more than any of those. The largest losses are
tasks that sleep longer than they asked (6 to 12 points), and waiting for the machine on which they oversleep most (2 to 30).

Efficiency follows the CPU time that the host withholds (*steal*) from the worst machine, whatever the option:

| Steal on the worst machine | Under 8% | About 12% | About 25% | 35% or more |
|---|---|---|---|---|
| Efficiency | 0.84-0.90 | 0.76-0.85 | 0.66-0.76 | 0.41-0.67 |

**The floor.** A program of 160 threads that only sleep 2 ms and compute 50 µs, with no messages, gets 0.95 on a machine with
no steal, 0.90 at 10% and 0.70 at 37%. Stencil's tasks oversleep about as much as those, and it loses some five points more
to waiting for neighbours. So 0.90 needs every machine quiet at once.

**Options,** behind switches in commit c74b157, which the next commit takes out. Compare within a column, and expect little
even there.

| Option | Three rounds | Five rounds |
|---|---|---|
| None | 0.593, 0.799, 0.896 | 0.601, 0.871, 0.735, 0.485, 0.479 |
| Reno, and padding against acknowledgements | 0.601, 0.804, 0.872 | |
| ...and idle cores never spin | 0.602, 0.845, 0.845 | |
| ...and each thread tied to one CPU, a worker's together | 0.669, 0.800, 0.806 | |
| ...or to two | 0.452, 0.788, 0.843 | |
| Unix sockets within a machine, still under TLS | | 0.681, 0.882, 0.694, 0.414, 0.688 |
| Idle cores never spin | | 0.548, 0.877, 0.579, 0.527, 0.813 |
| Both | | 0.548, 0.850, 0.485, 0.598, 0.776 |
| Both, and `SCHED_BATCH` | | 0.829, 0.843, 0.639, 0.579, 0.873 |

- *Unix sockets* took about 0.25 of a core out of interrupts and put 0.2 into system calls. They would also need a timeout of our own.
- *Tying threads to CPUs* saved 0.3 to 1 core, presumably in cache misses, but a thread can then not leave a CPU that is busy or withheld.
- *`SCHED_BATCH`* looks best, but its good runs had the least steal, and in the one quiet round it came last.

**Chosen:** none of these. What stayed is [one connection for both directions](halo-transport.md), and
[a compact block for each machine](first-placement.md).

**Keeping the CPUs awake.** The bursts of steal seem to be idle virtual CPUs that are slow to wake, which a machine that really
computes does not have. With a spinning process of the lowest priority on each CPU (`chrt -i 0`), steal became a steady 4 to 5%
on all machines, and so did the result:

| | Six rounds |
|---|---|
| As it is | 0.582, 0.793, 0.801, 0.839, 0.711, 0.689 |
| All 8 CPUs kept awake | 0.819, 0.812, 0.808, 0.806, 0.803, 0.812 |

That loses to a quiet moment and beats a noisy one. The steady steal looks like a quota of eight cores that includes the host's
own work, so we tried keeping only 7 or 6 awake. The bursts came back: 0.43 to 0.84 in 16 runs, against 0.82 to 0.86 with none.

**Not built.** Shared memory between workers could save at most the 8% that sending takes, on a machine with 40% to spare. A relay
for each machine could save part of the tunnels' 8%, and adds two wake-ups to every halo that it carries, when late wake-ups are
the trouble. Neither gain could have been told from the noise.
