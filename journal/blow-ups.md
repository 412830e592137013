# A task that goes wrong is saved alone, in a second run

**The problem.** A model that blew up failed with "it contributed NaN to a max", and a kernel, partition and iteration. That task is usually innocent:
the NaN was made steps earlier, in another field. Nothing could be looked at in a debugger, and `breakpoint()` failed even in the reference run, since kernels run in another process.

**What a healthy step may pay: nothing.** So the first run says only what can be seen afterwards. On any error, `Task::run` scans the task's fields and names the first cell
of each that is not finite. The scan is on the error path, and serves Python, C and Fortran alike.

**Options for the rest.**

| Option | For | Against |
|---|---|---|
| Save the task when it fails | One run | Kernels work in place, so the inputs are gone. The failing task is seldom the guilty one. A crash saves nothing |
| Trap floating-point exceptions | Finds the very instruction | Models compute 0/0 on land and mask it afterwards, and NumPy and libraries change the modes |
| A reference run from the export, with every kernel watched | No change to the protocol | The whole state must fit on one machine, and a failed job's export needs its record replayed there too |
| **Run again on the cluster with every kernel watched, and save single tasks** | Any size. Finds the first NaN, failures and crashes | A second run from the last checkpoint, and a folder that all machines reach |

We began to design the third, and dropped it before it was built, since a job of 3 TB could not use it. The last relies on determinism, which the kernel contract gives anyway.
It is one wrapper around the kernel loader (`crates/kernels/src/debug.rs`), so the engine does not know about it, and the reference run has it too.

**Which NaN is first** needs no coordination. A task saves before its halos and reductions leave, and the first file of a name stays. So the task that made a NaN always comes before those that it spread to.
Between independent origins it is a race, and either will do. Edges that are computed ahead of their tile are watched as tasks of their own, for the same reason.

**A NaN does not stop the run.** Some models write NaN or infinity on purpose, and stopping at the first would hide the real one for good. So there is a file for each field, and the job goes on to its failure.

**Crashes** kill the worker before it can save. But the controller already counts crashes by task, and fails the job at the third. Each rollback now tells the workers those suspects, and they are saved before they run.

**`breakpoint()`.** `stencil run --check` can call kernels in the driver's own process, which would have suited every debugger. But that skips the contract's guards, and
loops on the workers still go to a host. So the host opens its parent's standard input instead, and `stencil debug` uses the same code. The price is that it cannot work in a notebook.

**A surprise.** gdb hung on our libraries. They are loaded from `/proc/self/fd/N`, which gdb opened as its own descriptor, a pipe. The path now has the process's id.

**Cost.** Real, on 8 CPUs of a busy host, three runs each in turn (`bench/python/watching_cost.py`). A step of a memory-bound C kernel on 3000 by 3000 cells took 2.8-4.6 ms,
and 12.1-13.1 ms with `--debug`. On tiles that fit in the cache there was no difference. The scan has since stopped copying fields that are wholly finite, and two runs on a busier host then gave 2.2 and 3.2 times. That is why it is not on by default.
