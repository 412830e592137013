# Memory-bound kernels against MPI

**Problem.** Spinning tasks touch no memory, so they hid that a real kernel ran far slower under Stencil than under MPI.
[`bench/mpi/compare.py`](../docs/benchmarks.md#real-kernels-against-mpi) now measures that, and every case gives MPI's bits.

## The rival was too slow

`rival.c` took its fields from `calloc`, which put them 16 bytes past a cache line. At 0.1 and 0.4 ms it took 1.25 to 1.39 times as long as with aligned
fields in huge pages, so **every ratio in the last section flatters Stencil**. The rival is repaired, and Stencil's buffers now begin on a cache line too.
Fields that all began a page showed no disadvantage against packed ones. [earlier-results.md](earlier-results.md#c-kernels-against-mpi-under-f713791) has the corrected
ratios for commit 46e52b2, and those after these changes:

- [Stages share the cache](cache-scheduling.md), which took the multi-stage model from above MPI's time to 0.5-0.9 of it.
- [Land is hidden in place](land.md). On a busy host, six alternating runs of `land` took 10.5-19.3 ms a step under 80b0278 (median 15.2), 6.6-11.1 under
  46e52b2 (10.2) and 8.0-11.1 now (9.4). So on one host this kernel, which leaves land alone, shows neither a clear gain nor the loss that was seen on separate machines.
- Each core keeps its instance of a native library, where all had shared one list and its lock. A kernel's first task still prefers an instance that has run only
  other kernels, so that its audit finds what those left behind.
- [Remote halos are copied four times](four-copies.md).

[A later trace](core-affinity.md) found that much of what follows was due to tiles changing cores.

**Where the rest goes,** with one worker and one tile for each core. The cores are idle for about 40% of the time, since every step waits for the slowest of eight
tasks, and the controllers and driver take 0.1-0.4 of a core from among them. A round of one sum with empty tasks takes 48 us on a busy host, in which the cores take the
engine's lock about 16 times in turn. That is most of the solver's gap, which is unchanged. The `0.4ms` ratio on one worker seemed to have grown when the versions ran on different guests. [Alternately on one guest](../bench/results/mpi.jsonl),
a step took 733, 858 and 905 us under 46e52b2, and 723, 824 and 848 now. MPI's own time had moved, so it is a miss but no regression.

A Python task costs 18-35 us of processor time around its kernel on pinned cores, and 20-50 us of wall time, on a busy host (`bench/python/task_overhead.py`).
On cores that are not pinned it took 113 us around a kernel of 500 us.

## The first measurements, against the slow rival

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
