# Three seeds of the simulator never finished their jobs

**Found by** [a sweep of new seeds](../last-sweeps.md).

## Seeds 184005423 and 184008334

**Cause.** The simulator's. These jobs have two machines, so they never save, and their load calls for a patch at one point of each run. The simulator turned each of those patches into a new start, up to 132 times.
A leader starts a job again only if that is quicker than the moves.

**Fix.** The simulator forces at most 16 new starts on a job. Runs with no more than that play as before, and no check has changed.

**Test.** `jobs_that_cannot_save_and_are_always_patched_come_to_rest`, in `testing/sim/tests/sim/seeds.rs`.

## Seed 187809420

**A wrong guess.** We had blamed a save of 147 s. The trace shows that each checkpoint is written within two seconds of its iteration's end. It is the iteration that takes so long, and a worker computes all the while.

**Cause.** The job has twelve iterations of over 100 s, and two of its three workers have over twice the task time of the third. The balancer took samples, and moved nothing.
The job was in iteration 10 when the simulator's 20 minutes ran out. So it was slow, and not stuck.

**Not fixed.** The seed now passes only because its course has changed. `leader/few_long_iterations_stay_on_slow_machines`, among the known issues, shows a job like it that fails in the same way.
