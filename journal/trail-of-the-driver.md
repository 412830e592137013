# The driver marks a file before it changes it

[A later design](marks-beside-the-files.md) moved these marks, and made them cover more uses.

## The problem

Sixteen of 250 careless [generated programs](breaking-files.md#5000-generated-programs) failed, ten of them silently.

| What failed | Seeds | Mended rule |
|---|---|---|
| Only replacing a file that had been read counted as a change, and not an update or a renaming | 1060, 2260 | A rerun must find such a file as its earlier run did, or make it anew |
| The driver died before the job heard of its change | 2020, 2200, 4900 | The change is marked on disk first |
| Under plain `python`, Fortran or a shell used files of later tasks | 760, 1300, 2560 | Such a rerun needs `stencil run` |
| A file's absence was no result, so a rerun made what a task had renamed | 1300, once observed | That call is denied too |
| A rollback failed the job while its driver was dead, and the rerun began a new job on the changed input | 3460 | The next run is refused once, with that failure. [That check had a race](unheard-failures.md) |
| Compiled code was loaded after a writer that had not been saved | 1920 | Loading it saves first |
| A denial lacked the remedy of a name for each version, or a program's error buried it | 2500, 4060 | It names that, and the error gets a note |
| Tiles raced for one file, and a task failed before their uses were compared | 2740, 3200, 3480, 3920 | The failure gives the remedy |

Seed 1920 is now right. The other fifteen stop with a remedy, which makes them right. The last row is only advice: a failed task reports no
uses, so nothing proves the race. The generator and its checks are unchanged. The 5,000 programs have not been run again.

## The options

| Option | Verdict |
|---|---|
| Tell the controllers before each change | It would follow a script to any machine. But it costs a round trip for each open, and compiled code's calls reach a thread that cannot issue statements. Not built |
| Refuse any file that is newer than the job | It mixes clocks, and refuses every cache. Not built |
| Keep a log of all changes | It grows with each step. Not built |
| Keep one mark for each file, in the cluster's folder | Chosen |

A mark holds the file's digest before its last change, and the moments between which it had that. A moment counts iterations and ops, since blocks
end elsewhere in each run. So a script that updates a file only once it has caught up is not refused. The cost has not been measured.
A submitted script's folder lies on its node, so its marks do not follow it to another.

## What failed

- **Leaving files of tasks to the older comparison** missed 2200, whose read came after the record's end.
- **Waiting for tasks as compiled code is loaded** hung a test whose task waited for that code. Loading now only saves, and only after known writers.
- **Seed 3460 looked like an unheard change.** But its tiles had the new number too, which pointed to a new job.
- **NetCDF reads a file's format before it updates or even replaces it.** That refused records written by their index, which the documents advise. Updates of a file that
  a driver has made are therefore not compared, and adding a record twice remains a known issue. The older rule had refused mode `"w"` for the same reason.

## A host that outlives its worker

The audit found replays whose files had not been put back, and traced that to the library. It let a call go on if its observer had gone, and a host outlives
a killed worker by 10 to 40 ms, so a task's last writes had no copy. A worker's observer is now required. A driver's programs may still outlive theirs.
