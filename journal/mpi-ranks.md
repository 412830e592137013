# An MPI job's iteration ends at a deterministic cut

## The problem

Porting MITgcm to kernels would cut apart up to 46 routines. A prototype instead ran the unchanged program through a Python kernel,
with a task for the code between two waits. It survived faults, but took eight times as long as Open MPI, needed workers of one
core, and wrote an image in every iteration. We wanted the same promises on the same controller, checkpoints and mesh, with no task
for a message.

## Where to cut

| Option | Verdict |
|---|---|
| A task for each wait, with messages as halos | The prototype. Every rank exchanges with every other in each round, and the gyre has 200 rounds a step |
| Cut after every so many collectives | The prototype's other mode. A model with no collective over all ranks would never be saved |
| Cut by the clock, with markers (Chandy and Lamport) | Not built. A replay would then end in another iteration, and print and send other things in each. The controller compares each iteration's values, so it would need a second kind of record |
| Cut by logical time | Chosen |

A rank can only make a blocking read from a named peer, so the ranks form a Kahn network. Each stops at its first send after its Lamport clock has
reached the iteration's budget, or at a read from a rank that has stopped. The state in which all have stopped does not depend on timing.
So an iteration is a deterministic function of its partitions, like any other, and these needed no new code in the controller:

- A replay is checked, since a hash of what was sent is a reduced value.
- Output appears once, since the driver fetches it, and a replay repeats no fetch. It is not hashed, because models print their timers.
- Exports, moves, drains and reruns of the driver are those of any job with a list field and restart points.

A count of each rank's own calls would also be deterministic. But ranks at a boundary send less, so they would stop in a later phase
than their neighbours. A Lamport clock stops all in nearly the same phase.

The driver adapts the budget so that an iteration takes about a second. The price is that it cannot foresee a change of pace: the iteration in
which a model turns from quick sends to long computations is long. The budget is capped to bound that. It is kept while it is within a factor
of two, because the balancer compares the times of iterations.

`MPI_ANY_SOURCE` must not depend on budgets, or `--reference` would give other bits. It waits for a *standstill*, which is a round in which no rank stopped
for its budget. All relays see the same reports, so they begin the next round without the driver.

## What the engine needed

A task that waits for another rank would deadlock with more ranks than cores. We weighed tasks that can be suspended, which would have touched the
board, the queues and the probes. Instead the first task of the launch on each worker runs all that worker's ranks, and Linux shares the cores among them.
The engine gained only *residents*: a partition may own a live object that stands for a field. A checkpoint or a departure first runs a task that saves it,
and a rollback drops it, which kills the process. A resident reports its own time and size, for the balancer.

Workers learn where ranks are from a complete graph that placement ignores. That costs the controllers a link for each pair, and sets the limit of 1,024 ranks.

## Wrong guesses

- Two launches an iteration were not enough. Every rank must have opened its files again before any runs on, or one could rename a file that another is opening.
- The first rule for deadlocks looked only at the ranks that waited for a standstill. A generated program showed a rank that sent, and then blocked in an
  ordinary receive, being overlooked. Now no rank at all may have got further.
- A failed rank first failed its task at once. That would lose the usual case, in which rank 0 prints the reason while another rank aborts. A failure is now a
  kind of stop, and rank 0's worker announces it.

## Speed

The targets were 1.1 times Open MPI's time through shared memory and over TCP, and 0.6 with one CPU at a third of its speed. **None has been shown.**
`bench/mpi/unchanged.py` compares the two on the ocean example, and checks the bits. Two attempts on a separate machine gave nothing: the first lacked a
package, and the second ran into its time limit, with its output still buffered.

These are single runs on four CPUs of a shared host at a load of about 40. They are too short to hold a checkpoint. Open MPI's own time varied by up to 1.4 times between them.

| Seconds, Stencil against Open MPI | With trial 2 | With trials 1 and 2, and 4 over TCP |
|---|---|---|
| Four degrees, shared memory | 3.23, 3.16 | 2.96, 3.44 |
| One degree, shared memory | 5.42, 4.39 | 4.89, 6.27 |
| Four degrees, TCP | 3.36, 3.25 | 3.06, 3.64 |
| One degree, TCP | 7.74, 5.80 | 6.90, 6.22 |

The case with a slow CPU did not finish in 70 s, and we do not know which side took the time. Ranks and relays wait by yielding, which may give a busy
program a whole time slice for each message. MITgcm across workers took 3 to 24 ms a round at loads of 130 to 300, which suggests that it does.

At first a rank spun for 200 µs without yielding, if there were enough CPUs. On the loaded host that took 13.6 s against Open MPI's 2.0, because Linux stacked
ranks on one CPU. They now yield after 2 µs.

Commits 5ddf937f and 1a2a0b4a hold five trials, as the bits of `STENCIL_MPI_TRIALS`. They were removed, since the gains above are within the noise.

| Bit | Trial |
|---|---|
| 1 | Pin each rank, if there are as many as CPUs |
| 2 | Yield after 10 µs, and sleep only after 5 ms. It is the nearest to what was kept, which sleeps after 200 µs |
| 4 | The relay watches the mesh only while a rank waits for it |
| 8 | Sends wake the relay only at the next receive |
| 16 | Sleep instead of yielding, after a yield that took over 1 ms |

Two other costs remain. The ranks are idle for the driver's round trip in each iteration. And a rank stands still while its image is copied twice.
