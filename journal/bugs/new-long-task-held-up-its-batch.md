# A long task held up the rest of its batch

Reports: none. `running_out_of_memory_fails_the_job_by_name` found it.

**How it showed.** On a busy host that test stalled, once for seven minutes. Partition 4 sleeps there while partition 5 should run out of memory, but 5 did not run, though three cores were idle.
The job then waited out the limits on stuck tasks, which grow twentyfold with each restart.

**Cause.** A core takes [several short tasks at a time](../task-rate.md), and kept all of them until the last had ended. If one proved long, those after it could not begin,
and the partitions of those before it could not go on. An error in one of those went unreported for as long.

**Fix.** A batch is behind a lock, which its core frees while it runs a task. The backstop looks every 25 ms, and breaks up a batch in which it finds the same task twice.
Tasks that have ended are handed back, and the others return to the ready queue.

**Cost.** One uncontended lock for each task. With tasks of 1 µs on four cores, the median of five alternating runs fell from 403,000 tasks a second to 356,000. The ranges overlap: 353,000-838,000 before, and 341,000-431,000 after.

**Test.** `a_long_task_does_not_hold_up_its_batch` and `a_task_that_stalls_holds_up_only_those_that_depend_on_it`. The test that found it is unchanged.
On a busy host it was unfinished after 25 s in 16 of 20 runs before the fix, and in none of 60 after it.
