# An independent test of seals, MPI clocks and shell commands

An independent tester (a model) spent 35 minutes on [sealed inputs](sealed-inputs.md), [clocks](mpi-clocks.md) and [shell commands](mpi-shell.md). All clusters ran as processes on four cores of one busy host, with debug builds.

## Stray writes

We tried 19 ways to write to an input, in a task that was not audited. Each used the input's own pointer and a kept one, on a hashed tile and a sealed one. Whatever passed was run again on a build of 82057b98.

| Breach | 82057b98 | e8ffda5f | 06603331 |
|---|---|---|---|
| `memset` of a byte mask of ones, on a tile of 60 by 64 or 640 by 1,024 | Fails | **Passes, with every item changed** | Fails |
| NetCDF reads into an input, and a later call sets `errno` | Fails | **Passes, with a wrong answer** | Fails |
| `read` in a thread, `aio_read` or `getcwd`, through a kept pointer to a sealed tile | Fails | Passes | Fails |
| `stat` through such a pointer, and a later call sets `errno` | Fails | Passes | Passes, unless the library's other calls rule out a twin |
| Those four through the input's own pointer, in a library that links to an installed one | Fails | Passes | Passes |
| `sscanf` through a kept pointer to a sealed tile | Fails | Fails, after three crashes | The same, unless the library's other calls rule out a twin |

In the third to fifth rows, Linux refuses the call and the input stays as it was. The first row came from reading the hash, and a model of it in ten lines predicted which sizes collide. Random data would not have shown it.

## Sound jobs

Seeded programs mixed C and Python kernels on tiles of up to 2.6 MB, with land, folds, ghost cells, forcing, outputs, uploads, fetches and loops. Half of them asked for ghost zones. Each ran on four workers of one or two cores, which saved every 0.3 s.
On e8ffda5f and 31e41611, 34 programs gave the reference run's bits through 26 killed workers, 85 moves, 32 drains and 16 resumes, and no worker crashed. So did two more on 06603331.
One run met our script's limit of 200 s as its job finished. With a longer limit it agreed, and it is among the 34.

Graph halos of 1.6 MB, growing lists and Fortran's copy-out also agreed. A worker with 10,000 tiles, of which every other one was sealed, had 10,114 mappings and gave NumPy's answer.

## MPI

Twelve jobs of five ranks went through 100 rollbacks and 34 killed leaders, with moves and paused workers. Their ranks branched on five clocks, and nine of the jobs also ran commands: on files of their own, on shared files, or on files that ranks held open.
Ranks always agreed, printed lines equalled logged ones, and files equalled those of a plain shell or of the reference run.

- Of 55 one-line commands, 51 left a plain shell's files after three rollbacks. `mkfifo`, and `mv`, `cp -a` and `tar x` of a folder, were refused by name.
- Of 16 readings of clocks in C++ and Fortran, 13 were replayed. `timespec_get`, `ftime` and `times` were not, and the manual does not list them.

## Not tried

We did not try separate machines, workers of more than two cores, a release build, or an MPI job's resume or killed driver. We did not count how many of the sound jobs' tiles were sealed.
