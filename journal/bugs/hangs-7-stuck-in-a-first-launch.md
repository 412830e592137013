# A task that stuck in its first launch waited for an operator

Reports: hangs 7, leader 16.

**How it showed.** The job committed nothing, for ever, and said nothing.

**Cause.** A kernel's first two launches had no limit.

**Fix.** They get ten minutes, which grows twentyfold as other limits do. The driver is told once, after about 35 s.

**Cost.** A sound first launch of over ten minutes on only a few workers, or on a single core, costs one rollback.

**Still open.** The bound of 60 s is out of reach, since such a task cannot be told from a sound one of 400 s, which must be left alone.

**Test.** `a_task_that_sticks_in_its_first_launch_is_restarted_after_ten_minutes`, `a_first_launch_of_an_hour_costs_one_rollback_and_none_if_all_partitions_take_it`.
