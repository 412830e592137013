# Putting the driver's files back: an attempt that failed

## The problem

A rerun repeats steps, and finds the files that its earlier run left at the end of them. [Marks](marks-beside-the-files.md) refuse a rerun that depends on those.
But some wrong scripts make the same calls as sound ones, so records and rows are added twice with no error. That journal called one option always right: put the driver's files back, as tasks' are.

## What was built

- A file that the script had read, or updated in place, was copied before its first change after each restart point, with [the tasks' code](undoing-files.md). The limits were 64 MiB a file and 256 MiB in all.
- A rerun or a resume put that copy back at its first use, if the file was as the earlier driver had left it. The later version was set aside, and returned if the rerun did not get there.
- A file that had only been made stayed, and so did all files of a script that asked `job.is_catching_up`.
- A log was not cut back, since other programs may add to it. Instead, the bytes that a rerun added were dropped while they repeated the earlier run's.

Counters, open and closed NetCDF files, and tables of rows then ended as after an unbroken run, through two kills, under `stencil run` and plain `python`, with and without a state.

## How it failed

An independent tester (a model) tried other sound scripts. Each of these had been right, or had been refused with its files whole. Now it exited with 0.

| Script | Outcome |
|---|---|
| Writes a record by index, unless the step's snapshot exists | `[-- -- -- -- 4 5]` for `[0 1 2 3 4 5]` |
| Converts an input once, and then makes a flag | It went on with 5 for 5000 |
| Inserts into a database, unless its own file of progress is beyond the step | Ten rows for six |
| Adds a row, unless the step's flag exists | `0 1 0 1` for `0 1 0 1 0 1` |
| Appends frames of several lines, one of which holds the time | A frame lost its first line, and the file could not be read |
| Notes each appended record's offset in an index | The index led to other records |
| Shares a log with a program whose rows look alike, or that is writing | Its own new rows were lost, or up to 1,127 of the other's lines |
| Shares a small file with another program | The other's change was undone |
| Maps an input that its loop replaces | It read 3.0 for 100.0 |

The old bug repeats records, and this lost them, so it was undone. `python/tests/test_repeated_steps.py` keeps three of those scripts.

## Why

**Files must go back together, and they cannot.** One file tells a script what to do with another. If only some go back, the rerun finds a mix of two times that never existed.
Yet a file that was only made cannot go back:

    os.path.exists("seed") or save("seed", draw())        # a rerun must be told True
    print(found := os.path.exists("done")); found or touch("done")  # and here False

If the seed is taken away, the rerun draws another, and is refused for ever. The two make the same calls, so no answer serves both.
Tasks have no such trouble, since their contract makes them repeat themselves exactly.

**Nothing says who wrote which bytes.** Equal lines may be repeats, new rows, or another program's.

## What is left to try

Put a file back only if the script has changed no other that stays, and drop only whole batches of lines, only in repeated steps. That was drafted, but not run.
It would serve few real scripts, since one table of rows or one flag turns it off, and it does not settle shared logs.
