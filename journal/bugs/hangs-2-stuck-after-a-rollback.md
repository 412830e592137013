# A task that stuck just after a rollback was never restarted

Reports: hangs 2, hangs 3, leader 6.

**How it showed.** A kernel with hundreds of launches behind it stuck in the first replayed step, and the job waited for ever. After a second rollback the leader did not even hear of the task.

**Cause.** Workers forgot their kernels' histories at each rollback, and dropped abandoned tasks that had none. The leader learns histories only from probes, which a healthy job never gets.

**Fix.** A worker keeps the histories for the whole job, and reports every abandoned task. A task whose kernel is new to its worker no longer gets twenty times its limit outright. It gets four times the job's longest task of any kernel, which includes loading, up to that.

**Cost.** A fresh worker that loads far more slowly than any before it costs one rollback. So can losing the leader together with the only worker that knew a kernel to be long, before a checkpoint has logged that, or two if it takes over five minutes.

**What was left.** If every worker was replaced, [nobody had a history](hangs-2-histories-lost-with-the-workers.md).
A slow set-up still [delays the restart](hangs-3-stuck-after-a-slow-set-up.md).

**Test.** `a_task_that_sticks_just_after_a_rollback_is_restarted_even_after_another`.
