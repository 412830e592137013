# A task syncs its own changes

## The problem

A checkpoint could be saved [before its tasks' files were on disk](bugs/power-cut-emptied-files-of-tasks.md).

## The options

| Option | Verdict |
|---|---|
| Each worker syncs before it writes its part of a checkpoint | Cheapest. But a worker that has left writes no part, nor does one with no changed field, and a job ends with no checkpoint |
| Each worker syncs before it reports | A slow disk would hold up its session, and it would seem to have stalled |
| Each task syncs before it ends | Chosen, and only this was built. Whatever is committed is then on disk |

Notes for rollbacks and a driver's marks must be on disk before their changes in any case.

## The cost

These are milliseconds for a step of three tasks on three local machines, in two runs of 200 steps. The disk was virtual, with ext4, on a host at a load of about 100.
The first column is a release build, and the second a development build, so the difference overstates the cost.

| In each step | Before | With syncs |
|---|---|---|
| Each task rewrites a file of 4 KiB | 23, 24 | 32, 37 |
| Each makes a new one | 29, 29 | 48, 44 |
| Each opens a log, and adds a line | 24, 23 | 39, 36 |
| Each adds a line to an open log | 17, 16 | 48, 31 |
| The driver opens a log, and adds a line | 0.6, 0.5 | 3.4, 3.1 |

A rewritten file takes two syncs, a new one four, and an addition two. A driver's mark takes one.
A job whose tasks change no file makes none of those calls, as `python/tests/test_syncs_of_tasks.py` shows with `strace`.
