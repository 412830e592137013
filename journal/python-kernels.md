# Python kernels: a process for each core, on shared memory

**The problem.** A worker is one process with a thread for each core, and must work where there is no
Python. NumPy kernels on small tiles hold the interpreter's lock most of the time, and NumPy does not
load in sub-interpreters. The target is every core busy, no copies, and under 20 us a task.

All figures are real, with 4 cores, on a 32-core host that **other work kept at a load of 40 to 130**.
Wall times are therefore far too high and vary severalfold; only the rankings that held in every run
mean much. The raw lines are in `bench/results/python-*.jsonl`.

## Where the interpreter lives

Microseconds of one core for a heat step, over four runs (`bench/python/host_alternatives.py`):

| Tile | The kernel alone | Threads in one interpreter | Processes, tiles through pipes | Hosts on shared memory, halos included |
|---|---|---|---|---|
| 32 x 32 | 12-35 | 90-335 | 140-241 | 82-169 |
| 100 x 100 | 51-74 | 383-683 | 322-451 | 217-316 |

Threads were slower than using one core in every run. Hosts were the quickest in six runs of the eight,
though they alone wait for neighbours, which a busy host punishes. So each core's thread has a *host*
process, and all of them map one sparse arena. A second, read-only mapping protects inputs, even from
compiled code.

A `Buffer` moves into the arena when a Python kernel first sees it, so other jobs pay one branch. The
move works through a shared reference, since inputs may be in a checkpoint's hands. The price is that
a field which is never written again keeps its private copy too. Blocks are powers of two: addresses
are plentiful, and untouched pages are free.

## How a thread and its host wait for each other

Wall microseconds a task beyond the kernel, unpinned, two runs each. Commit 85e1b42 has all three.

| Wait | Empty kernel | 50 us kernel | 500 us kernel |
|---|---|---|---|
| Sleep on a futex at once | 21, 33 | 25, 72 | 145, 188 |
| Spin for 100 us, then sleep | 58, 88 | 149, 239 | 185, 232 |
| **Yield for 100 us, then sleep** | 8, 17 | 10, 23 | 36, 51 |

Three more runs of the last, later: 15-28, 15-45 and 61-247; and one at a load of 176: 22, 123 and 351.
Plain spinning, the first guess, is the worst:
the other side often waits for the very core that spins. Where threads are pinned, a host inherits its
thread's core, and yielding is only a microsecond or two better than sleeping.

Pinned, and counted in processor time, which other load disturbs less, a task costs 10-11 us beyond an
empty kernel, 14-16 beyond one of 50 us, and 27-53 beyond one of 500 us (four runs). An empty C kernel cost
4-7 us in the same runs. So the target holds for short tasks, and was missed at 500 us; whether that is
the neighbours' doing needs a quiet host. (It is not: unpinned on a quiet one, the three cost 12-17, 12-16 and
59-70 us of wall time.) Views are not cached, since a kernel could alter a cached one.

## When a host dies

A fault signal or an exit is the kernel's doing, and fails the job with its place. Any other signal left
fields half written, so the worker ends too and the job rolls back. If the kernel sent the signal itself, or
memory ran out, the worker aborts, which marks the task and fails the job by name the third time. At first it
always did, so three kills by an operator during one long task failed the job. A host that
dies before it opens a request is just replaced.

Testing Ctrl-C showed that a kernel which never returns kept its core from the next job for ever. A worker
now ends itself three seconds after leaving a job whose kernel still runs.

## Code must be the same bytes twice

A driver that is run again is checked against its record, code included. Cloudpickle's output can hold
paths, random class and Numba ids, the order of sets, and which equal strings are one object. `_shipping/pickler.py`
removes each, and a test compares folders, hash seeds and cached bytecode. One release of cloudpickle drops
file names altogether, which ruined tracebacks, so names and source lines travel apart.

## The driver

A prepared launch is a dictionary look-up and one native call. A driver issued 49,000 to 69,000 four-launch
iterations a second, at 4, 240 and 24,000 partitions alike (28,000 and 48,000 at a load of 178). The whole system committed 47,000, 29,000 and
667 a second on six cores, although the launches covered only four partitions: every partition walks past
every step. That limit is the workers'.

On the ring at 2 ms, Python's efficiency was 0.85, 0.89, 0.99, 1.25 and 1.41 times Rust's in alternate runs.
That is the host's noise, and cannot show a difference of 2%.

A round of conjugate gradients on four local workers took 1.2-1.3 ms in a `repeat` loop, and 8.7-10.8 ms
through the driver, which waits for the log's sync each round. A lone sum took 0.46-0.48 ms against
6.4-8.0 ms, and MPI_Allreduce over loopback TCP 0.03-0.07 ms. An earlier run gave 0.27 against 3.7 ms,
0.18 against 3.5 ms, and 0.02 ms.
