# A task that sticks in its kernel's second launch takes ten minutes (open)

Reports: rest of leader 16.

**How it shows.** The first launch takes 10 ms, a task of the second sticks, and the job commits nothing for ten minutes. The driver is told after 35 s.

**Cause.** A worker counts a kernel as new until it has run two launches, since the first is often unlike the others.

**Why no rule serves both.** A sound kernel may have nothing to do in its first launch, as when a solver starts from rest, or it may compile more code in its second.
Until that launch ends it looks like a stuck one, just as [a long first launch](hangs-7-stuck-in-a-first-launch.md) does. [The guide](../../docs/operations.md#stragglers) leaves both launches alone.

**Tried, and undone.** We let one launch count as a history. The stuck task was then restarted in time.
But on a real cluster a sound second launch of 30 s in one partition was rolled back. In the simulator so was one of 400 s in every partition, and one of 500 s in one partition was rolled back twice.
Such a job would pay in every run, and might lose its whole set-up, while a task seldom sticks in just that launch.

**Test.** `leader/stuck_tasks_exceptions` among the known issues. `a_second_launch_that_is_far_longer_than_the_first_is_left_alone`, in `sim/tests/sim/stuck_tasks.rs`, fails with the attempt.
