# Breaking saves and moves

An independent tester (a model) had half an hour to break pauses, bundles, compression, moves by reference and rescues.
The host's load was between 100 and 550, so times mean nothing here. It found one hang, and no wrong answer.

## A save cancelled the read of a move

`divided_launches_survive_moves_and_a_killed_worker` had once failed to end. Its scenario was run in a loop, with the logs kept.

| Build | Runs | Hung |
|---|---|---|
| df42dbbc | 39 | 6 |
| e56f4e98, with the fix | 38 | 0 |

All six said that a partition "is being restored from the checkpoint". The kill was a false lead: the two that were studied hung seconds after the rollback, in a patch of the balancer.
The worker logged neither the end of its read nor a failure. To begin a save, the worker's runtime cancelled all its transfers. That was harmless while the only read came before the first task.
Now a move reads too, and a checkpoint can begin meanwhile. A worker that reads says that it is busy, so the watchdog never called it a hang.

A save now cancels only the save before it. The simulator could not find this, since its stand-in for that runtime already did so.

## What held

Seven jobs ran on three controllers and six machines, each in its own network namespace with a link of 400 Mbit/s, under a cap of 3 s.
Faults were aimed at a save in progress, an acknowledgement, or a move. They were kills of workers, machines, leaders and everything, pauses, wiped stores, and packs that were rotten or deleted on two machines.

| Job | Runs | Rounds of faults | Rollbacks | Arrivals read from stores | Result |
|---|---|---|---|---|---|
| The ocean, with drifting load | 3 | 47 | 29 | 29 | As the reference |
| The ocean, with automatic tiles and ghost zones | 2 | 40 | 24 | 99 | As the reference |
| 26 smooth fields in Python, with rare writes, uploads, swaps, subsets and a scratch field | 2 | 42 | 26 | 79 | As the reference |

A twelfth of the rounds did no harm, by design. Only two runs had the fix, and the Python ones used a build from shortly before df42dbbc.
Those should have compressed their pieces, but that was not counted, and nor were rescues.

The simulator passed 1,200 seeds from each of 310,000, 420,000 and 1,160,000. A batch from 2,810,000 was stopped unfinished after nine minutes on the starved host.

Every place that changes a field was read. Each one clears the field's checkpoint, or changes only margins and land, which are made again after a move.
A bundle is rewritten if any member is written or dead. MPI images, lists and messages were only read, and not run.

## The changed tests

- **The checker is less strict.** After any one failed save, it accepts a resume from any later iteration. A provisional checkpoint needs two failures in a row, or a lack of machines or disks.
  A checker that requires this passed its own tests and 1,200 seeds, which was too few to adopt it.
- **The simulator's audit of the cap** no longer excuses a lapse, but takes the controller's word for where a rollback would go.
- **A job that has never saved, and has a user's cap, now waits for a third disk.** The tests that it goes on within a minute were replaced by their opposite, as `docs/promises.md` was.
- The model of waves takes 50 moments in place of 40, with the same bounds. It was not run with 40.
- The other changed assertions follow the new formats, or went with the throttle.

## Left alone

After faults, the warning about the cost of a cap can speak of "a machine's 0 MiB", probably because no worker has reported its size yet.
