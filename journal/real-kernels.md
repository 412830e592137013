# Memory-bound kernels against MPI

**Problem.** Spinning tasks touch no memory, so they hid that a real kernel ran far slower under Stencil than under MPI.
[`bench/mpi/compare.py`](../docs/benchmarks.md#real-kernels-against-mpi) now measures that, and every case gives MPI's bits.

**What changed.**

- [Commits are spaced by time](quiet-control.md), since the log took a core from the tasks.
- A core prefers, among equally urgent tasks, one whose partition it ran last. It leaves a task for 8 us to an idle core that ran it last.
  Urgency still comes first, because the ocean depends on it. The gain of this rule alone has not been measured.
- Margins are filled once for each exchange. Before, every task that read a field's halos copied them in again, even a constant field's.
- The Python package has the binary's allocator.

**Figures.** Real, on eight CPUs of a quiet 32-core AMD EPYC guest, with `--scale 0.25`. Each is Stencil's time over MPI's.
The targets are 1.15 at 0.1 ms and 1.05 above, and they are **missed**.

| Case | Before (30769dc): 1 x 8 | After (54d91be): 1 x 8 | Before: 4 x 2 | After: 4 x 2 |
|---|---|---|---|---|
| `0.1ms` | 3.05 | 1.54, 1.51, 1.42 | 3.10, 2.92, 2.72 | 1.45, 1.67, 1.99 |
| `0.4ms` | 3.18 | 1.18, 1.35, 1.08 | 2.53, 2.85, 2.01 | 1.63, 2.38, 1.50 |
| `7ms` | 1.18 | 1.10, 1.02, 1.19 | 1.14, 1.11, 1.20 | not measured |
| `land` | 1.03, 0.85 | not measured | 1.31, 1.29, 1.47 | not measured |
| `solver` | 2.96, 3.28, 3.43 | not measured | 2.08, 2.35, 2.25 | not measured |
| `solver-read` | 23, 20, 25 | not measured | 16 | not measured |

Cells with fewer than three runs lost the others to a limit on output. At 0.1 ms the controllers went from 0.72-0.76 of a core to 0.26-0.31,
at nearly twice the step rate. Before and after ran on two guests of one kind, not alternately, and MPI's own times vary by up to 40%.
An alternating run was spoilt: both commits were built in one Cargo target folder, and the second apparently reused the first's crates.

**The ocean** (12 x 7 tiles on 3 x 8 cores of one such guest, 400 steps) had a goodput of 0.932, 0.938 and 0.946 with these changes,
against 0.950-0.952 for 80b0278, run alternately. On another guest, 30769dc without them gave 0.926, 0.931 and 0.935. So the gap seems
to be older than they are, but no alternating run has shown that.

**Where the rest goes,** from profiles on a busy host.

- Between workers, `memmove` takes a third as long as the kernel at 0.4 ms. A halo is copied about ten times on its way through the
  link's queue, TLS, the socket and the mail. Encryption itself is a quarter of that. The fields of an exchange already share a packet,
  so one frame for all of them would save little at these sizes, and was not built.
- With a mask, finding each task's land and checking that it is zero takes 8% as long as the kernel. Both could be remembered.
- MPI's ranks are pinned, and a local cluster's cores were not made to be.
