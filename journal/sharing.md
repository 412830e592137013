# Jobs share workers

## The problem

An independent tester (a model) ran an ensemble beside a spin-up, as a lab would. A job that named no number of workers took them all and never gave one back,
so eight members stayed queued until the spin-up was exported and cancelled. There was no priority, and no way to suspend a job or to change its size.
On a full cluster, a node that got SIGTERM left after 2 s, and its member lost all its unsaved work, although a save took a second.

## One way to leave workers

A job without a driver already saved and then released its workers ([idle-jobs.md](idle-jobs.md)), but it went on running during that save and repeated those steps later.
A logged *stop* now pauses the sequencer first. The save lies behind the last step that was granted, so nothing is repeated, and a new leader finds the stop in the log.
`stencil suspend`, a notice, and a job that outgrows its workers all use it. The last of these used to go back to its older checkpoint.

| Question | Option | Verdict |
|---|---|---|
| Shrinking | Stop, save, and start again on fewer workers | Not built. It writes three copies of the whole state to move a part of it |
| | **The patch that drains a machine** | Chosen. It needed no new code in placement or in workers |
| Stopping at once | Recall the granted steps | Not built. Only jobs with a cap on lost work have grants that can be recalled. A stop therefore waits for up to three grants: about 6 s, or three steps if those are longer |
| A notice that leaves fewer than three machines | Log the drain at once, as for any notice | Not built. A drained machine takes no copies, so nothing could be saved |
| | **Put the drain off until the stuck jobs have saved** | Chosen. The stopping machines take copies, and the others then copy what they can |
| A notice to every machine | Save first | Not built. It looks like a shutdown, which is documented to be quick |

## Who gives workers to whom

At each review the leader lists the idle workers, those that are being freed, and the ranks that jobs could do without. Waiting jobs claim from that list in turn.
The claims are not logged. Counting the workers that are being freed keeps a job from shrinking twice for one member, and a claim that cannot be met in full takes nothing.
Running jobs that have lost workers claim first. Without that, a member whose only machine failed would wait for ever beside a spin-up that takes each freed worker.

| Question | Option | Verdict |
|---|---|---|
| Shares | Keep all running jobs equal at all times | Not built. Each member's start and end would patch every job |
| | **Equal shares at a start, taken from the largest job** | Chosen. A job starts at once on the idle workers if they are half its share |
| Growing back | At once | Not built. Members that follow each other would each cost two patches |
| | **After a freed worker has been idle for 5 s, and 4 s for each GB of a share** | Chosen. In the simulator, four members with gaps of 2 s cost two patches in all. The two constants are guesses |
| | After the queue has been empty for that long | Not built. A steady trickle of small jobs would keep any number of workers idle |
| Priority | It also makes running jobs save and return to the queue | Built in commit ca548e52, where it passed its test in the simulator, and taken out. That, and the simpler code that it allowed, saved about 90 lines. Slurm does not preempt by default either |
| | **It orders the queue, and a job does not shrink for a lower one** | Chosen. `stencil suspend` preempts by hand |
| The name that undoes `suspend` | `resume`, as in `scontrol` | Taken: it makes a job from an export |
| | **`release`, Slurm's word for a held job** | Chosen. `continue` is an alias, and cannot be a method's name in Python |

## Measurements

Twelve machines of one worker ran on one host, on four cores, with the stores in memory and a debug build. The host's 32 cores had a load average of 150 to 190.
The spin-up was `stencil bench ocean --kernel wait` with 28 tiles, and eight members of three tiles were submitted one after another. Each row is one run, and all nine digests matched their references in each.

| Spin-up's state | Members | Fault | The last member started after | What followed |
|---|---|---|---|---|
| 28 MiB | One worker each | None | 0.7 s | Eight patches of 26 moves in all, and no rollback. One patch grew it back, 5.1 s after the last member ended |
| 28 MiB | No number | The leader and a machine were killed | 0.6 s | Only the member on that machine rolled back, onto a worker that the spin-up gave up |
| 896 MiB | One worker each | The same, while the spin-up shrank | 5.5 s | Only the spin-up rolled back |
| 28 MiB | One worker each | SIGTERM to four nodes | 0.7 s | The nodes left after 0.8 s. Two members saved and were queued, and no job repeated a step |
| 28 MiB | No number | The same | 0.4 s | The same, after 0.7 s |

Suspending a job of 674 MiB on six machines took about 4 s, of which the save took 2.8 s. Nothing was measured on separate machines, or with more than twelve workers.

## Wrong guesses

- A stalled job first claimed one worker for each that it had lost, whatever its size. Another job then shrank to give it one that was too small. It now claims only what would let it go on.
- The interval between checkpoints counted a suspension as a failure, since both end an attempt. One `stencil suspend` took the estimate from a failure in 120 hours to one in 15 minutes.

## What is left

- A job that waits for more workers than the others can give holds up the queue behind it. There is no backfill, since jobs do not say how long they take.
- A job keeps its roomiest workers, so it does not give one to a job that needs just that one.
