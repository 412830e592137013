# One policy for pinning, spinning and coalescing

## The problem

These rules had been added one at a time, each for one benchmark, and two of them tested whether the peer was on the loopback. So figures from one host
said little about separate machines, and nobody could state the whole policy.

## The policy

1. **Pinning.** If a node has as many CPUs as cores, each core keeps to one. `stencil up` gives stand-in machines CPUs of their own when together they fill the host. If a node has
   every CPU of its machine, its cores also [give way](giving-way.md) to the system's threads, which have nowhere else to run.
2. **Spinning.** A pinned core stays awake for 20 ms after a task of a tight partition, and sleeps at once after a task with a millisecond of slack. Otherwise an idle core stays
   awake until another thread wants its CPU, for at most 4 ms. Later, a worker learnt to [let all its cores rest](resting-cores.md) where that loses less time to its host.
3. **Coalescing.** Halos wait for a part of their partition's slack, and only while more are likely to join them: a running task sends to the same worker, or every core has a further task waiting.

Four rules went: a connection each way on the loopback, a lone core's batching on the loopback, sending at once after a brief task, and a least wait of 50 µs.
The last clause of rule 3 is new, and does the work of the second of those on any network.

## On separate machines

Real, on eight calm machines of eight cores. One job ran on while every worker changed its rules each second, by the wall clock. The figures are the median milliseconds a step over
a rule's turns, and the TCP segments that a machine received in a second. These trials were not checked against the reference.

| Rules | Ocean, automatic tiles (8 turns) | Segments | Ring of 65 µs tasks (7 turns) | Segments | Real kernel with land (4-5 turns) |
|---|---|---|---|---|---|
| As before | 23.4 | 5,100 | 19.4 | 10,200 | 19.9 |
| **Also wait under a backlog** | 23.3 | 4,300 | 19.3 | 6,800 | 20.3 |
| Never wait | 24.4 | 12,300 | 20.8 | 24,500 | 21.9 |
| Wait at most 0.7 ms | 23.6 | 6,100 | | | |
| Always stay awake | 23.4 | | 19.5 | | 21.5 |
| Never stay awake for tight partitions | 23.2 | | | | 21.5 |

The ring's backlog was four tasks a core, and the others' was one. Coalescing is worth 4-10%. The new clause saves a sixth to a third of the packets, but **no time that these runs can show**, so
the ocean has not gained from this work. Neither other rule for spinning was better, and the last column is too noisy to rank them. The rule therefore stays as
[noisier machines](giving-way.md) chose it, where staying awake gained the ocean ten points and cost the ring three.

The ocean with fixed tiles waits most for halos, so it had a trial of its own, on 16 machines with no state. These are mean milliseconds a step over 15 or 16 turns, with their standard errors.

| The policy | No clause for a backlog | An idle core sends everything | Tight halos never wait | Both of those | Always stay awake |
|---|---|---|---|---|---|
| **31.6** ± 0.3 | 32.3 ± 0.6 | 33.9 ± 1.1 | 32.1 ± 0.3 | 32.5 ± 0.5 | 32.4 ± 0.5 |

The ideal is 20 ms. Sending sooner does not shorten those waits, which are [the bound that latency sets](latency.md) between two costly partitions.

## On one host

Real, on a 32-core guest that ran nothing else. Four workers of two cores ran real kernels on eight CPUs, which their controllers shared. The figures are microseconds a step, in two runs.

| | 0.1 ms tasks | 0.4 ms tasks |
|---|---|---|
| Not pinned, as before | 327, 314 | 930, 776 |
| Pinned, giving way | 299, 288 | 687, 770 |
| **Pinned, at normal priority** | 271, 251 | 568, 661 |
| ...sending before the engine's lock is taken | 253, 259 | 822, 721 |
| ...with a least wait of 25 µs | 264, 287 | 700, 862 |
| ...never yielding while awake | 308, 348 | 713, 1,032 |
| ...with a connection each way | 247, 281 | 654, 605 |

What the deleted rules were worth shows on the ring of spinning tasks. The figures are efficiencies, in three alternating runs on 16 CPUs that the controllers shared.

| Workers x cores, task | 46e52b2 | One policy |
|---|---|---|
| 16 x 1, 50 µs | 0.43, 0.45, 0.46 | 0.47, 0.46, 0.48 |
| 16 x 1, 200 µs | 0.66, 0.69, 0.72 | 0.75, 0.76, 0.77 |
| 16 x 1, 2 ms | 0.87, 0.87, 0.89 | 0.94, 0.93, 0.94 |
| 2 x 8, 150 µs | 0.85, 0.87, 0.84 | 0.87, 0.86, 0.86 |
| 2 x 8, 20 µs | 0.40, 0.43, 0.41 | **0.32, 0.31, 0.33** |

The last row is the price of [sharing one socket among many cores](small-tasks.md#one-socket-for-many-cores), which separate machines always paid.
Having the reader and the writer spin for a turn at the socket raised it only from 0.31-0.32 to 0.34-0.37, and changed nothing else, so that was not kept.
It is in the commit "Let a connection's reader and writer take turns at the socket, rather than sleep in the kernel". The next commit has switches for most of the rules above.
