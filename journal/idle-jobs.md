# Jobs without a driver, and jobs that cannot fit

## A job whose driver is gone

Such a job used to keep every worker until someone cancelled it, and the next job queued behind it.

After a grace period the leader has a checkpoint taken, and then logs a *suspension*. That is a rollback
to the saved checkpoint with no workers at all, so a job that is woken starts exactly as a retried one does, and needed no new recovery code.

- **Gone means silent, not disconnected.** A stopped process keeps its TCP connection, and so does a laptop that sleeps. The client's
  background thread now sends heartbeats, which a script that merely computes for an hour does not interrupt.
- **It does not finish what the driver had issued.** A driver can be hours ahead, and the point is to free the workers. The statements stay in the history.
  A job whose driver had already issued its finish does run to its end.
- **The default is 60 s.** That is long enough to run a script again by hand, and waking costs only a restore.
- **Failing the job was the other option,** since a failed job keeps its checkpoint for `stencil retry`. But only the last two are kept, so a third
  absent driver would have destroyed saved work, and the user would need a second command.

With fewer than three machines no checkpoint can be saved, and there were three choices. Releasing at once throws away work for the sake of
idle workers. Never releasing leaves the original bug. We keep the workers until another job is queued, and then release them, since the
history lets the job repeat its work. If the history has been dropped, or no store has the saved checkpoint, the workers
hold the only state, and are never released.

## A job that cannot fit

Such a job used to be killed for memory, roll back, and be killed again.

A job gets its workers before it declares anything, and may declare a field at any time. So there is no single start at which to check.
Instead the state machine sequences nothing while the declared fields exceed what the job's workers may hold, and no worker ever sees them.
The estimate takes time in proportion to the fields, and is made only when their number or that of the partitions changes, so edits of a graph stay cheap.
It counts whole partitions: ten of 1 GiB do not fit on three workers of 3.5 GiB.

The leader then decides. Our first thought was to fail the job in the state machine, which is wrong in two ordinary cases: a job that took the few workers that
happened to be idle, and one that declares a field while a machine is down. So a job that other workers could hold is suspended and queues for them.
It is refused only if the best workers that it could have are too small, none is missing, and none has come or gone for a failure timeout.

A worker's limit was already 45% of its memory, since a partition that is written during a checkpoint is copied. A job whose fields are mostly constant could use more, but nothing
tells that in advance, so the refusal names `--memory`. The limit now also follows version 1 of control groups, which older Slurm installations use, and `memory.high`.
Lists and kernels' own allocations are not counted.
