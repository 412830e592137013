# Putting the driver's files back

## The problem

A rerun repeats steps, and finds the files that its earlier run left at the end of them. [Marks](marks-beside-the-files.md) refuse a rerun that depends on those.
But some wrong scripts make the same calls as sound ones, so records and rows were added twice with no error. Many refused scripts also have a right answer.

## The design

A file is copied before its first change after each restart point, if the script has read it or updates it in place. A file that is only overwritten needs no copy, so large outputs cost nothing.
The copies are [those of tasks](undoing-files.md), and each is named by the moments between which the file had that version. The first is kept for the set-up, and the others until a later point is committed.

| Choice | Why |
|---|---|
| Put a file back at its first use, and not as the rerun starts | What the rerun never uses is never touched |
| Only if it is as the earlier driver left it | A user's edit stays, and the marks then refuse as before |
| A thread touches a file four times a second | A driver that dies with a file open cannot say how it left that. A change over 2 s after its last touch is somebody else's |
| That file is locked | Before the job opens, the earlier driver is not fenced, so nothing is put back while it lives |
| Set the later version aside first | It returns if the rerun does not get there. If the rerun writes another, it is kept for good |
| A dataset that stays open is copied at each point, and put back in the set-up | Its library reads the count of records as it opens the file |
| A script that asks `job.is_catching_up` gets nothing back | It may leave out the very writes that would restore the file |

## Logs

To cut a log back would take away the lines of other programs, such as an ensemble's other members, and the last messages of the run that died. Nothing says who added which bytes.
So the rerun adds its lines, and those that repeat the earlier run's exactly are dropped. The comparison begins at the length that the log had at that moment, so a line that an unbroken run has twice stays twice.
Another program's line can be lost only if it is added between the last look at the length and the cut, which are successive system calls.

## Resumes

A resumed job takes over the copies of the exported one, if that has not finished and its driver is dead. Up to 64 MiB or 255 copies from before the newest committed point are kept for that, which serves a job that stopped soon after its export, as at a time limit.
To serve any export, each would need copies of its own, and the driver does not hear of exports. Other resumes are judged by the lasting marks.

## The option is not always right

The earlier journal called it so. It is not, for a file that the earlier run only made:

    os.path.exists("seed") or save("seed", draw())   # a rerun must be told True
    print(os.path.exists("done")); touch("done")     # a rerun must be told False

The first is how a script makes its reruns repeatable, and the documents allow it. If the seed is taken away, the rerun draws another, and is refused for ever.
If the second makes its file only when that is missing, the two make the same calls up to the answer. So no answer serves both, and such a file stays.
One that the earlier run went on to change is taken away, since it is neither a seed nor a cache.

## What failed

- The first plan copied a new dataset at its first update. If a script makes it in two openings, a rerun that skips the making would get half a file. So such a copy counts only if the file stays open.
- Copies were at first lost track of, since their folder existed before the first mark, whose making had linked it to the job.

## What remains

None of the detection could be deleted. It serves every file that has no copy: large ones, edited ones, and those of jobs that earlier releases began.

- SQLite databases. Their files belong together, and other programs may write them while the script has them open.
- Files of over 64 MiB, which would be copied at each point.
- Rows that differ in each run, as by a time of day.
- What compiled code and programs do under plain `python`.
- A rerun that is killed leaves a file at an earlier version until the next run under its name.

## Cost

A copy and two syncs for each such file after each restart point. Points are spaced so that this and their other waits take about a tenth of the driver's time.
On disk, each file has its first copy and those since the newest committed point, besides those for resumes. Before the job opens, copies are held in memory.
