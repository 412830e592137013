# MPI calls whose results do not depend on timing

## The problem

A replay must send what the first run sent, so no MPI call may reveal when a message arrived. Six ocean
models use 61 calls between them, and four of the models name `MPI_ANY_SOURCE`. They need C, `mpif.h` and
`use mpi`. Our own example also needs `mpi_f08` and a collective write to a file.

## Wildcards and tests

| Option | Why it lost or won |
|---|---|
| Record each choice, and follow the record in a replay | A run would differ from `--reference`, and each choice would have to be saved before its effects. Not built |
| Take the sources in a fixed turn, and let a test wait for its message | Deadlocks a correct program whose next source has nothing to say. Not built |
| Decide at a *standstill*, when every rank is blocked | Chosen. Ranks that read only from named peers always reach the same such state |

At a standstill a wildcard takes the first message by Lamport clock, and then by rank. Rank alone would be
legal, but could take a message before another that caused it. The price of the rule is that a master hands
out work in waves, each as slow as its slowest worker.

The first version buffered `MPI_Ssend`, and refused wildcards and tests after one, in the belief that nothing
else could tell. That was wrong: the sender may go on to read a file that the receiver wrote before its
receive. Commit eae45eaa replaced it with a receipt. A receiver may have posted its receive and be blocked
on another stream, so every rank now reads all its streams at each standstill.

## Collectives

Reductions use recursive doubling, with the lower ranks always on the left. A non-blocking collective cannot
forward, since its rank may be blocked elsewhere. So it sends straight to each rank, which then combines the
values in the same order. That costs `MPI_Iallreduce` the square of the ranks in messages.

## Bindings and linking

Each call is one Rust function. A build script reads the signatures, and writes the symbols, headers and
modules. Handles are integers in every language, so the three Fortran bindings share one symbol.

The library is static, so workers need not find it, and a missing call is a linker's error that names it.
It is one object, and not Cargo's archive, which has Rust's own `cbrt` and `fmod` and could change a model's bits.

## What the tests found

`test_mpi_calls.py` writes seeded programs in four bindings, and compares their output with Open MPI 4.1.4's.
`MPI_SEEDS=60` runs more of them.

- The job was declared deadlocked if a rank that waited for a standstill had made no progress, although another had.
- Open MPI's default code for files gave five results in six runs of one program. Its other one, ROMIO, aborted
  or hung in 3 of 60 programs while opening a file. The comparison now uses ROMIO, and opens files only on
  `MPI_COMM_WORLD`. Then 60 of 60 agree.

## Waiting

A rank first spun for 200 µs, and then slept. On a host with a load of 60, MITgcm's gyre once took 36 s on
0.9 CPUs, with 153,000 context switches, against Open MPI's 2.1 s. That is one full spin for each switch: Linux
woke each rank on the CPU of the one that then waited for it. These are three runs each, at loads of 60 to 160.

| Yields after | Sleeps after | Seconds | CPU seconds |
|---|---|---|---|
| 2 µs (chosen) | 200 µs | 3.6, 4.4, 6.1 | 3.7 to 5.2 |
| 2 µs | 5 ms | 5.0, 5.5, 7.9 | 4.5 to 5.4 |
| 20 µs | 5 ms | 3.9, 4.0, over 12 | 7.0 and more |
| 200 µs | 5 ms | 4.3, and twice over 12 | 9.2 and more |
| Open MPI | | 5.0, 8.6, over 12 | 10.5 and more |

With four ranks pinned to their own CPUs, these are the 20th percentiles in µs, from two runs on a busy host.

| | Stencil | Open MPI |
|---|---|---|
| `MPI_Allreduce` of 32 bytes | 1.58 | 1.16 to 1.19 |
| Exchange of 256 bytes | 0.96 to 0.97 | 0.50 to 0.51 |
| Exchange of 16 kB | 2.5 | 7.4 |
| Exchange of 800 kB | 96 to 106 | 193 to 234 |

A small message cannot take less than one transfer of a cache line. Ours takes two in turn, for the ring's
position and then its data. A flag beside the data should save one, but was not built.

## Outside programs

MITgcm ad2021c and CoMD were built unchanged, and run on four ranks. These are seconds for the whole command
at commit 7e9c0670, at a load of about 30. The cluster's job had one worker. The runs are shorter than its
60 s between checkpoints, so they do not show what those cost.

| Case | Open MPI | `--reference` | Cluster |
|---|---|---|---|
| `tutorial_baroclinic_gyre`, 600 steps | 2.3, 2.5, 3.3 | 2.3, 2.3, 2.8 | 2.4, 2.8, 3.1 |
| `global_ocean.cs32x15` with sea ice, 40 steps | 3.2, 3.8, 4.4 | 2.7, 3.2, 4.6 | 2.9, 3.9, 4.4 |

Each then ran on five hosts of the audit's network, through 100 random kills, pauses and network cuts.

| Case | Runs | Recoveries | Files that match Open MPI's, with inputs |
|---|---|---|---|
| Gyre, 600 steps | 2 | 39, 41 | 59 of 59 |
| Cubed sphere, 80 steps | 2 | 41, 53 | 169 of 169 |
| CoMD, 6,000 steps | 1 | 52 | 2 of 2 |

The comparison leaves out dates, timers, and the names of hosts and compilers. It also ignores the numbers of the
gyre's NetCDF folders, for which its ranks race under any MPI. Only the second run of each MITgcm case was at 7e9c0670,
and the others were earlier.

At loads of 130 to 470, ranks on different workers ran hundreds of times slower than on a quiet host, probably since each
yield lost a time slice. So a gyre of 6,000 steps was given up unfinished, and after the last fault MITgcm's ranks were gathered
on one worker or CPU.
