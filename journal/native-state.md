# What C and Fortran libraries keep

**The problem.** A worker loaded a library once, ran it on all of its threads, and outlived its job. Three scripts
got wrong answers with no error: a Fortran module's work array was shared between cores; a library that the
kernels linked to was rebuilt, and workers kept the old one; and one job's flush-to-zero mode reached the next. The
guide said not to do these things, but most real Fortran has module arrays.

## A copy for each core

| Option | Why not |
|---|---|
| A process for each core, as for Python | Every task pays a hand-over between processes, and fields must move to shared memory |
| `dlmopen`, a namespace for each core | glibc has 16 namespaces. Each has its own C library, which our calls cannot unwind through |
| `-fopenmp` and `threadprivate` | It needs the source, and an edit to every module |
| **Load a private copy of each file** | **Chosen.** A call is still a call |

The first three were not built. The dynamic linker loads a file once, so each copy is a new file in memory. That
is not enough for libraries that link to each other, since the linker matches those by name. So each copy gets
an extra segment with the paths of its own siblings, and its links are pointed there (`native/elf.rs`). The same edit
turns `getenv` and `rand` into absolute symbols, which gives kernels the driver's environment at each launch, and
a generator for each task.

libgfortran is copied too, because it holds the table of open units: two cores that both read a namelist from
unit 10 on their first call would share a file position. The copy is of the machine's own. Shipping the driver's would
add 3 MB to what each worker is sent at every rollback, and it might need a newer C library than the worker has.

## State that is carried

Private copies alone make things worse: a counter or a setup kernel then gives an answer that depends on which
core ran what. Scratch space and carried state look alike from outside, since both are written.

- *Reset the variables before each task.* This is deterministic, but it silently gives another answer than the serial
  one, recomputes first-call tables every time, and costs a copy of all scratch space.
- *Trap reads before writes with page protection.* A flag and an array share a page, and a system call that
  reads into a protected array fails.
- *Run some tasks again in a freshly loaded copy, and compare.* **Chosen.** It has no false alarms, and sees state on the
  heap and in thread-local variables as well.

Which tasks matters. (The schedule below has since [lost its clocks](checking-scripts.md#audits-that-stay-on).) A library whose variables never change is never audited, unless it opens files or has allocated something as it was loaded. Otherwise a kernel's 1st, 2nd, 4th
task and so on are audited in each copy, the count starts again whenever a variable is written for the first time, and
further tasks are audited with 0.4% of the time. A task prefers a copy that has run only other kernels. So what a setup
kernel left is found at once, however tasks are placed.

**Wrong guesses.**

- The first design reset the auditing copy by copying its memory back. That would resurrect pointers that a
  `std::vector` had freed. It is unloaded and loaded instead.
- Unloading frees no `allocatable` array, so each audit leaked one. A copy whose variables point into the heap is now reloaded
  only four times, four more after new writes, and once for each kernel. After that it skips tasks, so that its history differs from the others'.
- glibc will not unload a library with a live `thread_local` destructor. One reference run leaked 2,300 files that way.
- Audits were charged by the wall clock. We blamed that for a refusal that a test missed now and then, and now charge CPU time, but the cause was the next one.
- A second copy that can no longer be reloaded may itself have run the task that set a switch, and then agrees. So some reloads are kept for tasks that follow a new write.
- One budget paid both for looking for writes and for audits, and looking starved the audits.
- Hashing an 800 MB array of which 2 KB were used took 18 s of a short reference run. Only written pages are read now.

## New processes

Native code can also change signal handlers, the working directory, or the system's libraries. So a worker that was
given native code is restarted when it leaves the job. If it exited by itself, the leader might already have given it
the next job, which would begin with a rollback and count against the machine. The leader therefore orders the restart
through the node, and holds the queue until the new workers connect. A worker says in its hello that it was used, so a
new leader does the same. In 195 such jobs back to back, during 21 kills and pauses of leaders, nodes and workers, every
answer was right and no process ran two jobs.

The reference run lives in the driver's process. It unloads its copies, and puts back the floating-point modes.

## What it costs

All figures are real, from three runs of each version.

| Measure | Before | After |
|---|---|---|
| Goodput of `stencil bench ocean` on 6 cores, just before and after this change, on a quiet host | 0.942-0.947 | 0.941 |
| A core's time over its kernel's, for 0.4 ms tasks with a scratch array | 1.008-1.009 | 1.015-1.018 |
| The same for memory-bound tasks of 2.7 ms, with 8 MB of scratch, in a run of 17 s | 1.005-1.006 | 1.032-1.035 |

The ocean's kernels are built in, so it pays for none of this. The other rows are from `bench/python/native_overhead.py`, on a
busy host. The last misses the target of 2%. Up to 1.3 points of it are the fixed 0.23 s that a copy may spend early in a run. Copying a
task's inputs for an audit was also not charged to the budget; it now is, and that [changed little](hunt-native-restart.md#slow-kernels-and-what-audits-cost).

We first timed whole steps, and saw a slowdown of 1.5 to 1.9 times that a kernel which timed itself did not show. One version's own
runs then differed by a factor of two on these shared hosts, so the kernel now times itself.

## What remains

- Audits are samples. State that matters in only a few tasks of a long job, in a variable that was written before, can
  be missed. So can a counter whose threshold a serial run would reach, but no single copy does.
- A kernel that takes fields and sets constants too is refused, since replaying it would need its inputs after a rollback.
  One that takes only numbers [is repeated in each copy](hunt-native-restart.md#set-up-calls).
- The system's libraries, BLAS, and whatever does not fit in 32 MiB are shared by the cores, and must be thread-safe.
- An audited task repeats what it prints through wide C++ streams or the system's libraries.

## Libraries with thread-local variables

One kernel set a static variable and the next used it. On a loaded machine, 78 of 695 such jobs of one partition were not refused, and gave 0.
The first guess was a race for the pool of instances, but with that closed 49 of 529 still went unnoticed. Without the library's
thread-local variable none of 753 did. Only the thread that loaded such an instance can run it. So when another core borrowed one of the two tasks,
the second ran in a fresh instance, and agreed with its audit.

| Option | Verdict |
|---|---|
| Move the thread-local variables with the instance | They may point into themselves, and their destructors belong to the thread |
| Never borrow such a library's tasks | Uneven work would leave cores idle in every step |
| Run each partition's first task of such a kernel on its own core | Chosen, and the only one built. All of 1,509 such jobs were refused |
