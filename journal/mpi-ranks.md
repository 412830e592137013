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

Workers learn where ranks are from a complete graph that placement ignores. That costs the controllers a link for each pair, and set a limit of 1,024 ranks, until [a star](mpi-scale.md) replaced it.

## Wrong guesses

- Two launches an iteration were not enough. Every rank must have opened its files again before any runs on, or one could rename a file that another is opening.
- The first rule for deadlocks looked only at the ranks that waited for a standstill. A generated program showed a rank that sent, and then blocked in an
  ordinary receive, being overlooked. Now no rank at all may have got further.
- A failed rank first failed its task at once. That would lose the usual case, in which rank 0 prints the reason while another rank aborts. A failure is now a
  kind of stop, and rank 0's worker announces it.

## Speed

The targets were 1.1 times Open MPI's time through shared memory and over TCP, and 0.6 with one CPU at a third of its speed. The first trials showed none; [later ones](#on-reserved-cpus) follow them.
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

### On reserved CPUs

These runs had eight CPUs to themselves, but the host's other 24 were at loads of 100 to 200, and shared its memory and its disk. Over TCP each worker is confined to one CPU.
The times are of the whole command. They were taken with commit 7c4b7bfe, with the trials that were then kept.

| Case | Open MPI's seconds | Stencil's time over Open MPI's | Target |
|---|---|---|---|
| One degree, with a checkpoint every 60 s | 71 | 1.00, in one pair | 1.1 |
| One degree, with one every 5 s | 12 to 17 | 1.02, 0.87, 1.24 | |
| Four degrees | 3.0 to 3.5 | 1.01, 1.17, 1.04 | 1.1 |
| One degree, TCP | 3.6 to 4.0 | 1.47, 1.43, 1.54 | 1.1: **missed** |
| Four degrees, TCP | 2.2 to 2.5 | 1.10, 1.24, 1.17 | 1.1: **missed** |
| One degree, with a slow CPU and 32 ranks for Stencil | 7.2 to 8.8 | 0.22, 0.23, 0.15 | 0.6 |
| The same over TCP | 14 to 15 | 0.39, 0.33, 0.41 | 0.6 |

**The floor.** In profiles at one degree, the model's own routines had under half of the samples under either library, and most of the rest was waiting.
Hashing what is sent took 0.4% of Stencil's samples, and encryption over TCP 1.6%. So the hardware allows a ratio of about 1.0.

**A fixed cost** explains much of the 1.2 to 1.5 that runs of 2 s had shown. A job of two steps takes 0.55 s, and Stencil syncs the result, which Open MPI does not.
With the same trials, `--reference` took 2.43 s where the cluster took 3.08. Ranks also idle while each iteration passes through the controllers' log. Hiding that needs a fetch that does not block, which was not built.

**TCP** costs about 4 ms more than Open MPI's 15 for each step at one degree, and a run of 600 steps took 1.35 times as long. The guess was that the relay waits for a time slice behind its computing rank.
Trials 4 and 32 should have mended that, and did not. The cause is still unknown.

**The slow CPU** takes Open MPI about 350 ms a step, against 10, probably since each message waits for the busy programs' slices. Stencil takes about 27 ms a step in a run of 200.
Against a CPU that really ran at a third of its speed, which would cost Open MPI at most 30 ms, that would be 0.9 or more. So the target is met only as it was measured. The TCP runs mostly ended before the balancer acted.

Commits 9d110c7f and 7c4b7bfe hold these trials. Each figure is one run, in seconds, without the trial and then with it. Runs that were alike differed by up to 1.3 times.

| Bit | Trial | Seconds | Verdict |
|---|---|---|---|
| 2 | Sleep after 5 ms, not 200 µs | One degree: 3.48, 3.08. Four: 2.12, 2.53; and 4.32, 3.48. TCP: 4.52, 4.50 | Kept where each rank has a CPU, on weak evidence |
| 8 | Wake the relay at the next receive, not at each send | TCP: 4.78, 4.52; and 2.31, 1.85 | Kept |
| 4 | The relay watches the mesh only while a rank waits | TCP: 4.66, 4.78; and 6.52, 7.16 | No gain |
| 32 | A sender yields until the relay has its packets | TCP: 7.11, 7.16; and 4.11, 3.94 | No gain |
| 16 | Sleep instead of yielding, after a slow yield | TCP: 4.50, 5.06. Slow CPU: 5.49, 7.99 | Slower |
| 1 | Bind each rank to a CPU | 3.82, 3.87; 3.48, 3.42; and 4.00, 2.61 | Unclear, and a bound rank could not leave a busy CPU |

Trial 16 was meant for overloaded hosts, and lost there too in three pairs of four. The crawl that MITgcm had shown did not recur with the ocean. On eight of the overloaded CPUs, 300 steps over TCP
took 1.6 to 4.7 s, and Open MPI took 18 s for 40. So it is neither explained nor mended.
