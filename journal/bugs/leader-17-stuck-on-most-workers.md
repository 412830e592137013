# Tasks that stuck on most workers took five minutes

Reports: rest of leader 17.

**How it showed.** Tasks stuck on three workers of four, and the job committed nothing for 100 s, although the fourth had taken 10 ms.

**Cause.** A launch that was long on most workers counted as a long step.

**Fix.** It does not if some worker has ended a task of that launch, runs no other of the kernel, and has never taken 5 s for one. The step is then plainly not long everywhere.
A worker that is merely through first does not count, and a task that may be loading code keeps its leniency.

**Cost.** A sound step that takes 20 s to five minutes on most workers, and is quick on another, now costs one rollback. Its time then raises the limit for good.

**What remains, and why it has no fix.** Take a kernel of 100 ms whose tasks of step 500 all wait in one call, to write a file.

- If the file server answers after 200 s, the step must be left alone. [The guide](../../docs/operations.md#stragglers) promises that for five minutes, and `a_kernel_that_is_sometimes_long_*` requires it.
- If the call never returns, the tasks must be restarted within 60 s, by [promise 9](../../docs/promises.md#9-jobs-progress-with-no-operator).

For 200 s the two runs have the same code, the same messages, and the same state in every process, so any rule acts alike in both.
Running a second copy beside the first would serve both, but that needs the task's inputs, which it overwrites in place, or room for a second job. It would also write the file twice at once.

**Tried.** We let company double the limit, in place of twentyfold. Tasks that stuck on all four workers then held the job for 37 s. But the sound step of 200 s was rolled back, and that test failed. A sound job should not pay for a fault that it does not have, so we undid it.

**Test.** `tasks_that_stick_on_all_workers_but_one_*` and `a_step_that_is_long_on_all_workers_but_one_*`, in `sim/tests/sim/stuck_tasks.rs`.
