# After every worker was replaced, a stuck task took ten minutes

Reports: rest of hangs 2.

**How it showed.** All workers were killed in step 101, and a task of the next step stuck. It counted as a first launch.

**Cause.** Only workers knew their kernels' histories, unless the leader had probed them, which it does not do while a job advances.

**Fix.** A worker's first report after a checkpoint carries its histories, and so does its first in a new session. The acknowledgement logs them, so they also outlast the leader, a suspension and a retry.
Nothing later is needed: a rollback goes to that checkpoint, and a kernel that was first launched after it is in its [first launch](hangs-7-stuck-in-a-first-launch.md) again. So is every kernel of a job that is resumed from an export.

**Cost.** A byte in each report, and a few for each kernel in each checkpoint. Each table replaces the last, and has at most one row for each kernel that the job has declared. The formats of the log and of messages have changed.
If all workers are replaced by ones that load far more slowly, they no longer get ten minutes. They get five if most are slow, and otherwise cost one rollback.

**Test.** `a_task_that_sticks_after_every_worker_was_lost_*` and `a_partition_that_is_always_long_is_left_alone_after_*`, in `sim/tests/sim/stuck_tasks.rs`.
