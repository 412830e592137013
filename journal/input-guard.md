# Guarding a native kernel's inputs with a read-only view

Hashes then [came back for every task](bugs/stray-write-to-an-input.md), and are now [skipped where an input is sealed](sealed-inputs.md). The view remains.

## The problem

[Every task's inputs were hashed twice](bugs/new-late-write.md), so that a write to one fails the job. A memory-bound kernel reads each input once, so this doubled its time:
the `7ms` case of `bench/mpi/compare.py` took 2.1 times as long as under MPI, and 1.2 times with no check. No check that reads the bytes can cost much less, and the processor's page tables check every store for nothing.

## The options

These are median microseconds a step for the advection of `bench/mpi/physics.h`, in a standalone C prototype on eight cores.

| Tile's side | 22 | 38 | 140 |
|---|---|---|---|
| No check | 87-100 | 276-329 | 9,200-10,400 |
| Hashing | 352-360 | 976-1,093 | 17,800-18,600 |
| `mprotect` around each task | 989-1,038 | 1,278-1,500 | 9,900-11,100 |
| A second, read-only mapping, on small pages | 106-134 | 361-378 | 10,400-11,000 |
| **The same on huge pages** | 91-106 | 256-335 | 10,000-10,100 |

## The design

Fields move into the arena that Python's hosts already used (`kernels/src/arena`). The worker maps it a second time, read-only, and lends inputs through that *view* (`kernels/src/native/guard.rs`).

- **A store faults before it lands.** The handler hashes the inputs, opens the view there and returns. If they differ after the task, the job fails. If not, as after Fortran's copy-out, that argument of that kernel is hashed from then on. Any other fault goes to the handler that was there before.
- **There is one view, where the prototype had one for each core.** Each view takes 8 TiB of addresses, has its own page tables, faults again when a partition changes cores, and adds to the resident size that Linux reports.
  The price is that an opened page may hold another task's inputs. So the handler hashes those of every running task, and tasks that begin while the view is open hash their own.
- **A system call that writes to the view gets `EFAULT` and no signal.** A task that ends with that error number fails.
- **Canaries** of 64 bytes lie around each output. They depend on their address, or `out[n] = in[n]` would copy one onto another.
- **Samples** still hash everything, for pointers kept from earlier tasks. They also notice a library that has replaced the signal's handler, and its kernels are then hashed.
- **Whatever is not in the arena is hashed,** so no failure of the arena weakens the check of inputs. That covers small halos, a field that a checkpoint held when it was to move, and `ulimit -v`.
- **Extra runs on copies of a tile are not guarded.** They can harm no input, and the task itself follows.

Three things keep memory from growing.

1. Blocks came in powers of two, which on huge pages would waste up to half of the memory. They now take the smallest gap that fits. Freed memory goes back in whole huge pages.
2. A task only borrows its inputs, so it could copy one to the arena but not free the original. A field that was never written was held twice, under Python kernels too.
   The worker now moves it before the task (`Kernel::sharer`), 4 MiB at a time.
3. The worker reports the arena's own size, since Linux counts a page once for each mapping.

With 375 MiB of fields in four tiles, a worker's proportional size was 407 MiB before its first native task and 419 MiB after it. With 1,600 tiles it was 622 and 650 MiB. Its resident size, which counts both mappings, can double.

A forked child maps the arena privately. It can read the fields, and its writes stay its own.

## Results

These are milliseconds a step on one worker of eight cores, with `--scale 0.3`, on a quiet but virtual host. The engine still had its lock. Builds took turns, and every digest was MPI's.
One build with a switch gave the last three columns. "No check" also keeps fields on the heap.

| Case | Hashing | No check | The view | The view on small pages |
|---|---|---|---|---|
| `0.1ms` | 0.378, 0.366, 0.503 | 0.235, 0.266, 0.304 | 0.267, 0.251, 0.382 | |
| `7ms` | 18.9, 20.8, 23.6 | 11.7, 13.1, 11.8 | 11.7, 14.1, 13.3 | 13.0, 12.0, 12.6 |
| `land` | 9.67, 9.74, 10.37 | 8.49, 7.67, 7.44 | 7.84, 9.96, 8.31 | 7.91, 9.51, 9.24 |
| `solver` | 0.456, 0.560, 0.682 | 0.290, 0.323, 0.360 | 0.314, 0.375, 0.324 | |
| `stages` | 122, 123, 136 | 58.1, 65.6, 70.3 | 60.1, 69.1, 76.1 | |

| Medians | `0.1ms` | `7ms` | `land` | `solver` | `stages` |
|---|---|---|---|---|---|
| The view over no check; the target was 1.05 | 1.00 | 1.12 | 1.08 | 1.00 | 1.05 |
| Hashing over MPI | 2.38 | 2.11 | 1.29 | 2.59 | 1.30 |
| The view over MPI | 1.80 | 1.32 | 0.98 | 1.69 | 0.72 |
| No check over MPI | 1.47 | 1.19 | 0.93 | 1.54 | 0.60 |
| The target | 1.1 | 1.0 | 0.75 | 1.1 | 0.5 |

MPI's own times varied by a third between runs, so three runs do not settle a difference of a tenth. They show no gain from huge pages, which are kept for the prototype's figures and because the heap had them.
Even with no check the targets are missed, so the rest lies elsewhere. In `stages`, a profile puts much of it in the comparisons of tasks with their parts, which are frequent only in a short run.

## The rest of a call

A kernel that touches one item of three small tiles ran a million times on one core of a very busy host. The figures are the worker's CPU time for each task, with the old engine's share of about 0.55 µs.
The first two are single runs. The shares are of a profile of the row before.

| Build | µs a task | What went |
|---|---|---|
| Before | 2.69 | |
| The view, and floating-point modes set by register | 2.47 | Hashing, 18%; `fegetenv` and `fesetenv`, which save and load the whole x87 unit, 9%. The guard, canaries and shared buffers added about 7%, and the host's load the rest |
| Set-up calls compared without `memcmp`, instances boxed, tile bounds in 64 bits | 1.46, 1.63, 1.78 | `memcmp` of two empty lists, 17%; we infer that its masked load from a dangling pointer is slow. Copies of the instance and 128-bit division, 3-4% |

About a fifth of what is left computes each argument's geometry from the schema again.

## Wrong guesses

- We expected the rest of a call to go to the watch for files, to audits and to signal masks. The first takes about 3% of a tiny task, the second less, and no mask is saved.
- We first hashed the inputs of extra runs on copies. That was 4% of a worker's samples in `stages`, and protected nothing.
- We first asked for huge pages outside the arena's lock. With small tiles, other cores were already filling the same page, so Linux refused, and only 11-67% of the arena was on huge pages. A page that blocks share is now made under the lock, and nearly all are huge. The timings above are from before that.
