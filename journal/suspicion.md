# No suspicion may end a job

## The problem

A review lost a sound job on two machines. It uploaded 640 MiB, and then one task took 30 s. The watchdog restarted the worker, and the job
"could not be recovered". Two machines save no checkpoint, so the controllers had dropped the job's history at 512 MiB.

The watchdog was only the example. A pause of 3 s, a frozen kernel process or a link that was down for 16 s would each have ended that job too,
although it would have finished if left alone.

## The options

| Option | Verdict |
|---|---|
| Have the watchdog ask whether the job can be replayed | It fixes one detector of five |
| Have every detector ask | The node and the mesh act by themselves, so each needs a new message and a mode in which it waits for ever. A real fault still ends the job. Not built |
| Keep the whole history | It is in the controllers' memory, and has no bound |
| **Let every job roll back** | Chosen. It removes the state in which a rollback is fatal, and the six checks for that state |

A job that has saved no checkpoint, and whose history passes 512 MiB, now takes a *provisional* checkpoint on the one or two machines that there are. It is
written and restored like any other. It is not reported as saved, since promise 2 demands three machines, and it never replaces a checkpoint that was saved.
The price is disk space and the time to write it, in a case that used to lose the job at the first fault. If the disks cannot take it either, the job goes on
with its whole history, and the usual limit of 1 GiB on that is lifted: the controllers' memory then grows, but the job can finish.

## Everything that acts on a suspicion

| Detector | What a mistake could cost | What it costs now |
|---|---|---|
| A silent worker or machine, a frozen kernel process, a broken link | The job, once its history was dropped | A rollback |
| A stuck task | The same. Also an endless wait, if every copy of the checkpoint had been lost meanwhile | A rollback. While the checkpoint is out of reach the task runs on, and the job names the machines that it needs |
| A machine that is slow to hand over its partitions | That endless wait | The same |
| A hang | The job, at the third. A message in the buffers of a very slow link looks just like one that was lost | A rollback. The wait doubles with each hang in a row |
| No machine is like the driver's | The job, if its only suitable machine was down during a change of leader | It waits for that machine |
| Stutter, quarantine, the count of rollbacks | Time. A quarantine ends when a job needs the machine | The same |
| An absent driver | A suspension, never while the checkpoint is out of reach | The same |

At first a job said nothing while a stuck task could not be restarted, which broke promise 2. Seed 52980610 found that, by destroying
every copy of a pack just before a task stuck.

The stuck-task rule also made needless mistakes, each of which the simulator now shows.

| Case | Before | Now |
|---|---|---|
| A step takes 30 s in every partition of a job with one worker | A rollback, since only other workers' tasks counted as company | None |
| Four kernels each take 25 s once, in one partition | Four rollbacks | One. A restarted task that proves to be long raises the limit for every kernel of the job |
| Three restarts on one machine | A quarantine | None |

## What is left

- A job with a single core has no second task to compare with, so its first long step still costs a rollback.
- Real deaths still add up: three crashes in one task, six kills for memory from one checkpoint, or ten crashes of a driver. The deaths are no suspicion, but
  [their cause](stragglers.md#kills-for-memory) is inferred. The job keeps its checkpoint, and can be retried.
- A bug that hangs every attempt now holds its machines until someone cancels the job. The driver is told after the third rollback.
- The node restarts a silent or frozen worker even while the checkpoint is out of reach. That takes the loss of three copies as well.
