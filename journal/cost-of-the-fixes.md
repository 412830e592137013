# What the fixes after c052d20 cost

**Real,** on a quiet host of 32 cores, in release builds. The two commits took turns, three times each, and gave the same digests.

| Seconds | c052d20 | After | Ratio of medians |
|---|---|---|---|
| The ocean with three checkpoints (7fead7f) | 19.21, 18.94, 18.86 | 18.91, 18.85, 18.86 | 1.00 |
| A value read in each of 3,000 steps, with three controllers (4e71216) | 17.95, 17.11, 17.85 | 22.88, 25.91, 23.69 | 1.33 |
| The same with one controller | 12.39, 13.51, 12.39 | 18.27, 19.23, 18.42 | 1.49 |
| The ocean with three checkpoints, later (b4638e9) | 19.72, 19.62, 19.40 | 20.09, 19.51, 19.53 | 1.00 |
| A value read in each step, with three controllers, later (b4638e9) | 20.58, 20.23, 19.61 | 29.02, 24.53, 26.41 | 1.31 |
| Two tiny Python kernels on 16 tiles, with a sum read in each of 2,000 steps (892d665) | 13.14, 16.06, 13.79 | 18.82, 21.51, 20.13 | 1.46 |
| The same for 10,000 steps, with only the last sum read | 9.82, 15.05, 11.47 | 15.73, 15.48, 15.91 | 1.37 |
| The ocean with three checkpoints, later still (82ef023) | 19.52, 19.31, 19.10 | 19.19, 19.26, 19.22 | 1.00 |
| A value read in each step, with three controllers, later still (82ef023) | 16.15, 17.45, 15.41 | 22.69, 21.89, 18.60 | 1.35 |
| The ocean with three checkpoints, on a host that grew busy (2846587) | 19.63, 19.40, 19.48 | 19.31, 20.66, 22.68 | 1.06 |
| A value read in each step, with three controllers, on that host (2846587) | 17.40, 17.45, 19.29 | 23.78, 28.34, 37.53 | 1.62 |
| The ocean with three checkpoints, at the end (826a7f5) | 19.53, 19.13, 19.20 | 19.27, 19.23, 19.30 | 1.00 |
| A value read in each step, with three controllers, at the end (826a7f5) | 17.42, 16.22, 17.94 | 21.48, 21.19, 22.43 | 1.23 |

    stencil bench ocean --grid 16x12 --steps 400 --state-mib 4 --checkpoint-every 5 --machines 3 --cores 8
    stencil bench ocean --grid 4x3 --steps 3000 --task-us 50 --read --lag 1 --machines 3 --cores 2 --controllers 3

In the runs of 2846587 the host was not quiet: its virtual CPUs waited 9, 54 and 126 s for real ones, and 9, 15 and 26 s in those of c052d20. In the last two rows they waited under 4 s.

A driver that waits for every step pays up to about 2 ms more for each, since [every commit is now witnessed](bugs/log-20-last-commits-lost.md). One with native kernels that ran ahead paid nothing that we could measure, until [their inputs were checked in every task](#at-285a2df3).
The Python loop, a five-point mean of 256 by 256 cells on a cluster of its own, pays about 0.4 ms a step even so. Its runs at c052d20 vary widely, and we did not find which fix costs that.
Slow disks under the witnesses slow every commit: with syncs of 1.2 s, a job that read a value in every fifth step fell from about 100 steps a second to one.

That ocean's state is under 1 GiB, so it says little about [reading every copy again](bugs/audit-1-copies-never-sound-at-once.md) before a large checkpoint counts as saved. That was not timed.
Nor was [the checkpoint that `job.wait()` takes](bugs/driver-2-input-files-read-again.md) after a kernel that can read files, which reads the unchanged fields again too.

The log, its snapshots, the witnesses' files and the messages have new formats, so export your jobs before you upgrade. Packs are as they were, and earlier exports and outputs still load.
Each file in [bugs](bugs/README.md) gives its own fix's other costs.
For one, a capped job whose blocks never recur [waits for the log at each](bugs/leader-15-capped-job-slows-down.md), which made 1,000 tiny blocks ten times as slow or more.
Every capped job now also holds only two blocks, or one for each minute of its cap. The benchmarks have a cap, and the times above are from before that. Those below are from after it.
A kernel that takes NumPy's `max` or `min` [can use fewer unlike machines](bugs/new-sign-of-a-maximum.md), as can one that [sorts or looks a function up by name](bugs/new-hidden-maths.md).

## At 9ba63f34

**Real,** with the two commands above, on a host of 32 cores, in release builds. The commits took turns, with no warm-up, and gave the same digests. Each figure is the time that the command prints.

| Seconds | Before | 9ba63f34 | Ratio of medians |
|---|---|---|---|
| The ocean with three checkpoints, against c052d20 | 19.44, 18.89, 18.84 | 19.01, 18.93, 18.86 | 1.00 |
| A value read in each step, against c052d20 | 18.14, 16.93, 16.56 | 25.30, 26.54, 22.31 | 1.49 |
| The same against 719331fd, in a separate series | 20.73, 19.86, 20.87, 22.84 | 20.16, 19.72, 23.50, 24.69 | 1.05 |

In the first turn against c052d20 the virtual CPUs waited 16 and 13 s for real ones, and in all others under 3 s.
The loop's 1.49 is above the 1.23 of 826a7f5, but 9ba63f34 alone took from 19.7 to 26.5 s, and its median in the last row lies within the range of 719331fd. So these runs neither show nor rule out a small further cost.
In the ocean, the controller handles 6.05 messages a step, against 0.80 at c052d20.

The main costs of the fixes from 719331fd to cb6ec921 follow, from their own files, which have the rest.

- **Formats.** The log and the messages change again, for [a slow leader](bugs/new-slow-leader.md), [a commit on a learner](bugs/log-20-commit-on-a-learner.md), [kernels' times](bugs/hangs-2-histories-lost-with-the-workers.md), [grown lists](bugs/leader-9-rollback-overfills-workers.md), [a driver's variables](bugs/new-driver-on-an-unlike-node.md) and [repeated lines](bugs/new-repeated-lines.md), which also changes the hosts' protocol. [The digest of code](bugs/driver-27-blocks-end-elsewhere.md) changes too. Export your jobs before you upgrade.
- **Capped jobs** [hold few blocks](bugs/leader-15-capped-job-slows-down.md), so very short steps wait for the log. An emulated ring of 1 µs tasks took 14.0 s, against 6.0 s before, on a busy host.
- **Each task** takes [one more lock](bugs/new-long-task-held-up-its-batch.md): 356,000 tasks of 1 µs a second, against 403,000 before, with ranges that overlap. A file that a Python kernel keeps open costs it [a few system calls](bugs/new-overwritten-lines.md).
- **The driver** [parses its kernels' packages](bugs/new-packages-dependency.md) once, in up to 3.5 s. It sends [every part of a package's tuple](bugs/new-constant-compared-by-a-helper.md), at some 50 µs each, and [waits before a large upload](bugs/new-array-fills-the-driver.md). A loop that can reach an installed function that reads files [loses its fusion](bugs/driver-20-resume-repeats-a-launch.md).
- **Restart points** are withheld from some loops whose state [holds an item of an undeclared list](bugs/new-exchanged-arrays.md) or [shares memory with the script](bugs/restored-view.md). A point took 1.3 s, against 0.3 s before, in a script with 20,000 lists. Since 9ba63f34, [fewer are withheld](bugs/new-withheld-points.md), with more walks through the variables, and earlier versions cannot load the points that this adds.
- **Fewer unlike machines** serve kernels that use [`ctypes`](bugs/new-maths-through-ctypes.md), [complex numbers](bugs/new-hidden-complex.md), [the sign of a NaN](bugs/new-sign-of-a-nan.md) or [a package's dependency](bugs/new-packages-dependency.md). The resume of an earlier export says that these have other code, and goes on.
- **Some sound scripts are refused:** one that [asks the class of an object that cannot be pickled](bugs/new-class-of-a-stand-in.md), an edit that [adds a wait at a cut](bugs/new-wait-taken-for-a-cut.md), one that treats alike [the items of a declared list that changed places](bugs/new-declared-order.md), and a rerun whose [cached result and generator both differ](bugs/new-seed-of-a-cached-draw.md).
- **Recovery.** A replay [runs to its end without a machine whose link was mended](bugs/leader-18-long-replay.md), and [may roll back for a slow network](bugs/slow-network-in-a-replay.md). Replacing every worker with ones that load far more slowly [can cost a rollback](bugs/hangs-2-histories-lost-with-the-workers.md). Controllers send each other [five more messages a second](bugs/new-slow-leader.md).

## At 285a2df3

**Real,** on a host of 32 cores, in release builds. The commits took turns, with no warm-up run, and gave the same digests. The first two rows are the two commands above.
The others are the C kernels of `bench/mpi/compare.py`, timed by its `under_stencil` on one worker of eight cores, with all processes on eight CPUs. MPI was not run.

| | c052d20 | 285a2df3 | Ratio of medians |
|---|---|---|---|
| The ocean with three checkpoints, in seconds | 19.13, 18.84, 18.88 | 18.87, 18.89, 19.05 | 1.00 |
| A value read in each step, in seconds | 16.56, 16.16, 18.79 | 22.08, 19.27, 23.85 | 1.33 |
| `0.1ms`, in ms a step, over 8,000 steps | 0.200, 0.205, 0.257 | 0.361, 0.312, 0.346 | 1.69 |
| `7ms`, over 200 | 9.17, 9.92, 12.13 | 23.33, 16.88, 29.98 | 2.35 |
| `solver`, over 1,200 | 0.247, 0.240, 0.278 | 0.477, 0.534, 0.623 | 2.16 |
| `stages`, over 40 | 61.5, 60.4, 74.6 | 123.8, 127.5, 136.1 | 2.07 |

In the last turn the virtual CPUs waited 4 and 12 s for real ones, and in the others under 0.2 s.
**Memory-bound C kernels take 1.7 to 2.4 times as long.** These runs include every fix, but [the check of each task's inputs](bugs/new-late-write.md) alone cost about as much on a busy host.
The ocean benchmark does not show this, since its tasks spin for a set time. The Fortran ocean model and Python kernels were not timed.

The other main costs of the fixes from 907e83f9 to abde762b follow, from their own files, which have the rest. The last few of those fixes came after these runs.

- **Formats.** The messages change again, for [printed lines](bugs/new-lost-prints.md), which now get an answer and can come twice after a failover. An export [marks the hashes of its Python kernels](bugs/new-false-notice-for-earlier-exports.md), so the resume of an earlier one does not name an edited kernel, and earlier versions say of a newer one that every Python kernel differs.
- **Each Python task** takes [some 3 µs more for settings](bugs/new-unsent-settings.md), and a few more system calls for each file that it keeps open, to [keep its place](bugs/new-misplaced-records.md) and [its length](bugs/new-readable-file-emptied.md).
- **The driver** [reads each of the user's source files](bugs/new-edited-setting.md) once. A kernel that may load a library or start a program costs it [6 to 20 ms for each new snapshot](bugs/new-maths-through-ctypes.md#other-releases-and-programs).
- **Restart points** are withheld from more loops: some that [keep one of two equal arrays](bugs/new-shifting-name.md), which was 8 of 35 sound loops written to probe it, and some that [hold a library's object or a read-only array](bugs/new-unseen-sharing.md) that cannot be told from others.
- **Fewer unlike machines** serve kernels that [import by a computed name](bugs/new-packages-dependency.md#what-no-source-shows), [load a library or start a program](bugs/new-maths-through-ctypes.md#other-releases-and-programs), or [compute with complex numbers](bugs/new-hidden-complex.md). If every node differs from the driver, such a job fails, though its answer might have been right.
- **Some sound scripts are refused:** a rerun whose [edit changes a formatter or the like](bugs/new-edited-setting.md) only for what the driver prints, and a kernel that [uses a formatter which cannot be pickled](bugs/new-unsent-settings.md). That file also names two forms that its fix made worse.
- **Recovery.** [A long iteration](bugs/leader-18-long-iteration.md), or [a replay that a link has cut short](bugs/new-replay-cut-again-and-again.md), runs to its end without the machine whose link was mended. [More machines can be out at once](bugs/leader-18-stutter-brings-a-machine-back.md). A leader with [slow links to every majority](bugs/new-slow-quorums.md) learns later that it is cut off.
