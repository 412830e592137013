# Tasks that stick on most workers take five minutes (open)

Reports: rest of leader 17.

**How it shows.** Tasks stick on three workers of four, and the job commits nothing for five minutes, although the fourth took 10 ms.

**Cause.** A launch that is long on most workers counts as a long step.

**Why no rule serves both.** Take a kernel of 100 ms whose tasks of step 500 wait in one call, to write a file.

- If the file server answers after 200 s, the step must be left alone. [The guide](../../docs/operations.md#stragglers) promises that for five minutes, and `a_kernel_that_is_sometimes_long_*` requires it of a step that is long everywhere.
- If the call never returns, the tasks must be restarted within 60 s, by [promise 9](../../docs/promises.md#9-jobs-progress-with-no-operator).

For 200 s the two runs have the same code, the same messages, and the same state in every process, so any rule acts alike in both. That is also so if one worker holds only land, and writes nothing.
Running a second copy beside the first would serve both, but that needs the task's inputs, which it overwrites in place, or room for a second job. It would also write the file twice at once.

**Tried, and undone.** A sound job should not pay for a fault that it does not have.

- We let company double the limit, in place of twentyfold. Tasks that stuck on all four workers then held the job for 37 s. But the sound step of 200 s was rolled back.
- We gave no leniency if one worker had ended that launch, and had never taken 5 s for the kernel. Tasks that stuck on all workers but one were then restarted in time.
  But on a real cluster a sound step of 30 s, with one worker that had nothing to do in it, was rolled back. In the simulator such a step cost two rollbacks if it took 400 s, or if it grew from 25 s to 130 s.
  The more workers a job has, the likelier it is that one is quick.

**Test.** `leader/stuck_tasks_exceptions most` among the known issues. `a_step_that_is_long_on_all_workers_but_one_is_left_alone`, in `sim/tests/sim/stuck_tasks.rs`, fails with the second attempt.
