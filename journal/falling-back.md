# Going back to the saved checkpoint when a provisional one is lost

## The problem

A job that has saved on three machines can go on to a provisional checkpoint on two, or on one. That
happens when its driver may change an input file, or when its history passes 1 GiB. The provisional
one became the base of the history, and the statements before it were dropped at once. If its holders
were then lost, the job waited for them, although a third machine was up with the saved checkpoint.
The promise is that recovery resumes from the newest acknowledged checkpoint.

It was found by reading the promises against the code. `tests/falling_back.rs` in the controller shows it.

## Options

1. **Take no provisional checkpoint after a saved one.** The driver then waits for a third machine,
   perhaps for good. That was the [earlier bug](bugs/saved-28-uploads-with-two-machines.md).
2. **Keep the whole history.** This was [tried](bugs/saved-28-too-few-disks-for-a-long-history.md): a
   controller grew from 0.1 GB to 4.5 GB after 1.6 GiB of uploads, with no bound.
3. **Export the saved checkpoint and resume it, with no operator.** That takes back iterations that
   clients have seen, and needs a shared folder.
4. **Keep the history while it is short and can be repeated.** Chosen.

## How it works

A provisional checkpoint moves the history's base, but the statements since the saved one stay until
the driver needs their room, which is when the controllers hold 1 GiB. At first they were dropped at
256 MiB, so that the checkpoint which is meant to free the history would free something. That gave up
three quarters of the cases for nothing: it is enough to drop them when the bound is reached, and to
count only the newer statements when asking whether another checkpoint would help.

Before the ledger of files, nobody could know whether those statements might be repeated, since the
driver had been told that it could change its inputs. Now it is a fact in the log. The job goes back
only if, since the saved checkpoint, no task has changed a file, and the driver has changed none that a
task has used. If a change was not noted in time, the repeated task finds another version and the job
fails with the file's name, so the answer is never wrong.

The job goes back as soon as the leader has heard from every machine that is up. We weighed waiting as
long as the replay would take, in case the holders return. But the work can be recomputed, and a wait
of hours would need an operator to understand it.

## What was nearly missed

The first version asked only whether a file had changed. An independent reading showed that a driver
which has heard of the provisional checkpoint may change one at any moment, even during the replay, so a
short outage could fail a job that used to wait and go on. Now a job whose tasks have used files goes
back only if one has also done so after the provisional checkpoint. Its driver must then wait for a new
checkpoint before it changes any.

A driver that reconnects refuses a log that lacks a checkpoint of which it has heard, since that is the
sign of a log recovered from an old copy. A job that has gone back looks just like that until it saves
again. So the state remembers where the abandoned checkpoint lay, and the driver is told that place.

The field was an `Option`. It is now an enum whose first two variants have the same bytes, so stored
logs need no migration. A fallback in such a log can only be exported, as its statements are gone.

## A script that is free to change its inputs

That rule left the commonest case waiting: tasks read a file, the script waits, and nothing changes.

| Option | Verdict |
|---|---|
| Replay on trial, and return to the provisional checkpoint if a task finds another version | A task that has read the wrong file may have written records of output by then, and nothing would write them again. Not built |
| Go back whenever a launch is outstanding, since the driver states its changes before each | Only before kernels that can use files. To do so before every launch and read would cost each a look at every input. Written, and dropped before it ran |
| **Ask the driver, and have it hold the script** | Chosen. A healthy job pays nothing |

The leader sends the version that tasks found in each file that they have read since the saved checkpoint.
The driver compares those only while its script is blocked in a call of Stencil's, which it soon is, since the job stands still.
If they agree it says so, and does not return to the script until the leader lets it. If not, it looks again every second, so to put a file back is enough.

The script believes that those tasks will never run again. So the replay pauses where the lost checkpoint lay, and saves there
before anything later is ordered or the script is let go. If a holder returns first, the question is withdrawn.

## What remains

These are limits, and the job's notice names the remedy: `stencil export` writes the saved checkpoint.

- An input has been replaced. Its earlier contents are nowhere, and the tasks would compute with others.
- Tasks have changed files. The script has been told that those are final, and may have used or edited them, so to repeat the tasks could undo that.
- Over 1 GiB of statements lie between the two. [No rule avoids that](bugs/saved-28-too-few-disks-for-a-long-history.md).
