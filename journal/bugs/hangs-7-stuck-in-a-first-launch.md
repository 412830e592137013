# A task that stuck in its first launch waited for an operator

Reports: hangs 7, leader 16.

**How it showed.** The job committed nothing, for ever, and said nothing.

**Cause.** A kernel's first two launches had no limit.

**Fix.** They get ten minutes, which grows twentyfold as other limits do. The driver is told once, after about 35 s.

**Cost.** A sound first launch of over ten minutes on only a few workers, or on a single core, costs one rollback.

**Still open, since two promises conflict.** Take a job whose first launch ends at once in every partition but one, where it waits in a call to read a file.

- If that call takes 400 s in every step, the kernel is always long, and [must be left alone](../../docs/promises.md#9-jobs-progress-with-no-operator). `a_partition_that_is_always_long_is_left_alone` requires that.
- If it never returns, but would in a new process, the task must be restarted within 60 s, by the same section.

For 400 s the two runs have the same code, the same messages, and the same state in every process. Neither uses any CPU, and the other partitions are as quick in both. So any rule acts alike in both.
[A second copy of the task](leader-17-stuck-on-most-workers.md) would need inputs that are gone, or room for a second job.

**Tried.** We gave a first launch 30 s. The stuck task was then restarted in time, and the answer was right. But the partition that is always long was rolled back, and a sound first launch of an hour was rolled back twice, so we undid it.

**Test.** `a_task_that_sticks_in_its_first_launch_is_restarted_after_ten_minutes`, `a_first_launch_of_an_hour_costs_one_rollback_and_none_if_all_partitions_take_it`.
