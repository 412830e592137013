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

## Parallel NetCDF-4

It was not begun. HDF5 and NetCDF-4 name about 30 calls that are missing. The 15 calls above took about 220 lines, so these would take about 400, and the product had none to spare.
