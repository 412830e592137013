# A slow set-up delays the restart of a task that sticks just after a rollback (open)

Reports: rest of hangs 3.

**How it shows.** A set-up takes 40 s. A task of another kernel then sticks just after a rollback, and is not restarted within 90 s.

**Cause.** Such a task may be loading the job's code, so it gets four times the job's longest task of any kernel, on any worker.

**Why no rule serves both.** Take a job whose first kernel took 40 s in some partitions, and whose second has now run for 30 s in one of those, on a new worker.

- If both kernels import one slow library there, the task ends after 40 s. It must be left alone, since a drain is promised to cost no rollback, and a broken link one, also if a spare takes over.
- If the first kernel was computing, and the second is stuck in that same import, it must be restarted by now.

The workers report the same in both. Timing Stencil's own loading apart would not see an import in a kernel's body, and was not tried.

**Tried, and undone.** We took the longest task of the median worker, as if every worker loaded the same code. A set-up that was slow in one partition then delayed no restart.
But a library may be needed in only a few partitions. On a real cluster, where one needed 35 s to load it, draining its machine to a spare cost two rollbacks.

**Test.** `leader/task_stuck_after_a_slow_set_up` among the known issues. `code_that_one_partition_needs_may_load_slowly_again_after_a_rollback`, in `sim/tests/sim/stuck_tasks.rs`, fails with the attempt.
