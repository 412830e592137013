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

A driver that waits for every step pays up to about 2 ms more for each, since [every commit is now witnessed](bugs/log-20-last-commits-lost.md). One with native kernels that runs ahead pays nothing that we could measure.
The Python loop, a five-point mean of 256 by 256 cells on a cluster of its own, pays about 0.4 ms a step even so. Its runs at c052d20 vary widely, and we did not find which fix costs that.
Slow disks under the witnesses slow every commit: with syncs of 1.2 s, a job that read a value in every fifth step fell from about 100 steps a second to one.

That ocean's state is under 1 GiB, so it says little about [reading every copy again](bugs/audit-1-copies-never-sound-at-once.md) before a large checkpoint counts as saved. That was not timed.
Nor was [the checkpoint that `job.wait()` takes](bugs/driver-2-input-files-read-again.md) after a kernel that can read files, which reads the unchanged fields again too.

The log, its snapshots, the witnesses' files and the messages have new formats, so export your jobs before you upgrade. Packs are as they were, and earlier exports and outputs still load.
Each file in [bugs](bugs/README.md) gives its own fix's other costs.
For one, a capped job whose blocks never recur [waits for the log at each](bugs/leader-15-capped-job-slows-down.md), which made 1,000 tiny blocks ten times as slow or more.
Every capped job now also holds only two blocks, or one for each minute of its cap. The benchmarks have a cap, and the times above are from before that.
A kernel that takes NumPy's `max` or `min` [can use fewer unlike machines](bugs/new-sign-of-a-maximum.md), as can one that [sorts or looks a function up by name](bugs/new-hidden-maths.md).
