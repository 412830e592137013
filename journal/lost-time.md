# Lost time is accounted at the leader, from two numbers a report

The way that checkpoints are charged [has since been replaced](full-size-checkpoints.md#the-account-of-lost-time).

**The problem.** An efficiency of 0.83 does not say whether to buy a network, change the grid or checkpoint less. We
wanted every core-second in one of seven uses, at no cost to a task, and with no traffic that grows with the job.

**Options.** Only the second was built.

1. *Each core times its idleness, by cause.* It is direct, but the cause that a core sees is the wrong one: beside a
   slow worker everybody "waits for a halo", and in a job that reads each step they all "wait for a grant". It also puts clocks in the
   hottest loop.
2. *The leader subtracts.* Reports already bore task time. We added eight bytes, for the time with nothing granted, which the
   session's task measures. Imbalance is the busiest worker less the mean. Only the *least* ungranted
   time of any worker is the controller's. The network is what is left.

Workers are compared up to a common position, and not up to a moment. They report once a grant, so at any moment one may
be a whole grant ahead, which would pass for imbalance.

We left out thread CPU time, which would show what the system stole. It is a system call a task, it means nothing for kernels
that wait, and the benchmarks' `beyond_declared` shows the same.

**Figures.** Emulated (waiting kernels), debug build, on a busy 32-core host. Ocean on 4 workers of 2 cores, with a worker and
then the leader killed: the account held 197.6 core-seconds, and cores times the driver's wall time was 198.0. It gave
5.2% to recovery. With one worker in four a spare, it gave 25.0% to spares.

**Wrong guesses.**

- A checkpoint was charged with the slowdown against the last second without one. With a checkpoint every two or four seconds that
  came to exactly zero: writing is paced, and no second was without one. Now such a job's baseline is a second in which one
  is only being written.
- On the dashboard, checkpoints took 18% while every worker was over 93% busy. The baseline was a new leader's first second, which lacks each
  worker's first report. That second is now estimated, like the ones that the leader missed, and at most a tenth of task time
  is ever charged to a checkpoint, since a job's own phases change it too.
- Two failovers 13 s apart lost 12 s of a 65 s job from the account, and `beyond_declared` went negative. The first successor had logged
  its account before it had estimated the time that it missed, so the second took that time for counted. Now nothing is logged while an estimate is owed.
