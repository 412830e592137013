# Tasks that stuck on two workers took five minutes

Reports: hangs 6, leader 17.

**How it showed.** Two stuck tasks on four workers held a job for 307 s, and one for 21 s.

**Cause.** One other long task counted as a sign of a long step. A restart also raised the limit of tasks that had begun before it.

**Fix.** That sign counts only if the kernel is long on most of the workers that have begun the launch. A restart counts once for each attempt, and only for tasks of later attempts.

**Cost.** Probe replies name each task's attempt and each kernel's latest launch, so the wire format changed. A step that is rarely long, and on half of the workers or fewer, now costs one rollback.

**Still open.** Tasks that stick [on most workers](leader-17-stuck-on-most-workers.md) look just like a step that writes output, which must be left alone. They take five minutes.

**Test.** `tasks_that_stick_on_two_workers_cost_one_rollback`, `a_step_that_is_long_on_some_workers_is_restarted_once_whatever_fails_afterwards`.
