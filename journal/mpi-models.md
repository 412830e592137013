# Outside models under `stencil mpirun`

## The problem

An independent tester (a model) built ocean and ice models with our wrappers. CICE and AMG did not link, NEMO and FESOM2 ended at a shell command, and HPCG never ended.
The remedies were 15 more calls, [true clocks](mpi-clocks.md) and [shell commands](mpi-shell.md). The models and the scripts that build them are not part of this project.

`MPI_Init_thread` had promised threads that would end the rank. Always answering `MPI_THREAD_SINGLE` would stop programs with OpenMP that check the answer, although they run well with teams of one.
So only those still get `MPI_THREAD_FUNNELED`. Several programs in one job are refused, since the couplers that want them also need intercommunicators.

## With a worker killed

Each ran twice on five workers of one core, which shared four CPUs. One run had the default settings, and so went back to its start. The other asked for a checkpoint every 2 s.
The worker was killed after 4 or 5 s. [The guide](../docs/mpi.md#models-that-have-been-run) has the versions.

| Model | Case | Ranks | Went back to iterations | Compared with Open MPI 4.1.4 |
|---|---|---|---|---|
| NEMO | GYRE at half a degree, 600 steps, with its timers on | 4 | 0 and 13 | 544 variables the same. The other 77 are timers, and the hosts' names |
| FESOM2 | The pi mesh, one day | 2 | 0 and 7 | All 160 variables the same |
| CICE | `box2001`, 120 steps | 4 | 0 and 12 | All 424 variables the same |
| AMG | Problem 1, 80³ cells a rank | 4 | 0 and 0 | 21 iterations, and a residual of 7.085139e-09 |
| HPCG | 32³ cells a rank, for 8 s | 4 | 0 and 12 | Valid, with a residual of 2.87748e-13 |

FESOM2's newest commit does not compile without CVMix, so we took release 2.7.3.

## Timers, when nothing fails

The target was timers within 5% of Open MPI's. **These runs do not show that.** They are single pairs on four CPUs of a host whose 32 were at loads of 50 to 100, so they cannot tell a slower run from a disturbed one.
The models' builds are outside the project, so they could not go to the quiet machine that times commits. Each figure is the model's own timer, in seconds.

| Timer | Open MPI | One worker | Open MPI over TCP | Four workers |
|---|---|---|---|---|
| NEMO, all steps | 14.8 | 15.8 | 15.5 | 34.7, 38.6 |
| CICE, time loop | 5.8 | 7.4 | 7.9 | 14.6 |
| FESOM2, whole run | 23.2 | 23.9 | | |
| AMG, set-up and solve | 2.7, 3.3 | 3.4, 4.9 | | |
| HPCG, GFLOP/s in place of seconds | 6.9 | 5.5 | | |

The timers are true, though: NEMO's 34.7 s and CICE's 14.6 s came from commands that took 35.5 and 15.3 s. What the record of clocks costs was not measured by itself.

## Between workers

The target was 1.15 times Open MPI's time over TCP. **It is missed:** NEMO took 2.2 to 2.5 times as long, and CICE 1.9 times. Nothing was changed here, and the case with a slow machine was not run.
This is a profile of five seconds of NEMO on four workers, in the same crowded conditions.

| Where | Share of CPU samples |
|---|---|
| The model, with its libraries | 52% |
| The ranks, in the kernel | 10% |
| The relays, in the kernel. The largest parts are switches of task and `sched_yield` | 25% |
| The relays, in user space. Decryption is 0.4% of all samples | 11% |

So the relays mostly look for work, and carry little. Each shares a CPU with its rank, and yields in a loop for 500 µs after a packet, since it cannot sleep on the network and on its ranks at once.
A message therefore needs a switch of task at each end, where Open MPI's rank uses the socket itself. [Earlier trials](mpi-ranks.md#on-reserved-cpus) with other rules for yielding gained nothing.
The next thing to try is one wait for both, with a descriptor that ranks signal. That changes the worker's network loop, and the bell that linked programs ring. It needs a quiet host, and lines that the product did not have.

## Parallel NetCDF-4

It was not begun. HDF5 and NetCDF-4 name about 30 calls that are missing. The 15 calls above took about 220 lines, so these would take about 400, and the product had none to spare.
