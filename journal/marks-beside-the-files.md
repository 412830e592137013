# A rerun may not depend on a file that is ahead of it

## The problem

Scripts in `testing/known_issues` showed five silent wrong answers. A rerun found a flag that its earlier run had made, a counter that a
program had raised, and a counter whose mark lay in another machine's cluster folder. It added NetCDF records twice. A resume read an input
that the exported script had gone on to replace.

Two mechanisms shared this work, and each had gaps that the other did not cover. The ledger held a note of each file that the driver had read
and replaced, but heard of it only at the driver's next call. [The trail](trail-of-the-driver.md) was written in time, but only on one machine,
only for contents, and only once the job was open.

## The rule

Before a driver changes a path that it has observed, or adds to one, it leaves a mark with the digest and the moment. A rerun whose first use of the
path comes no later, and finds another digest, has found it *ahead*. It may make that file anew, or add to it, but may not depend on it.

| What is observed | Digest | The rerun is refused when it |
|---|---|---|
| Contents | Their hash | Reads them |
| A log | Its length | Reads it, also at any time after it has added lines twice |
| A folder's names | Their hash | Lists it |
| Whether a file exists | Absent or not | Makes the same change again, which shows that the question did not guard that change |
| A library's update of a file that the script made | The hash of all its bytes | Has repeated an update, and the bytes differ |

Marks lie on the file's own file system, like [the copies for rollbacks](undoing-files.md), so they follow a script to any machine that sees the file.
Uses before the job opens are kept with their digests, and judged as it opens. That made the ledger's note needless, and it is gone.
Programs under plain `python` share one mark, with a time. A plain rerun may not repeat one. An observed rerun takes any file that is newer as ahead, in the moments in which they ran.

An export names every file that tasks have read, and no longer only those that they also write. The user who edits an input between an export and
a resume is refused too, and must give it a new name. An input over which the job has failed is left out, since resuming is the documented way to keep it.

## The options

None of the others was built or timed then. The first has been built since, [and proved not to be always right](putting-the-drivers-files-back.md).

| Option | Verdict |
|---|---|
| Put the driver's files back, as tasks' are | Always right, but it deletes caches, logs and what was written only `if not job.is_catching_up` |
| Tell a rerun that a later file is absent | `os.mkdir` then fails, a listing cannot be faked, and a set-up would empty the results of skipped steps |
| Refuse every answer that differs | It refuses each cache, each header of a log, and `shutil.copy`, which looks at its target |
| Record every observation | It grows with each step. If the first is alike, the script itself makes the others alike |
| Preload the library into a plain driver's programs | Python has no hook after a program has started, and none that can change a given environment |
| Compare a NetCDF file's length | HDF5 stores many records in a chunk, so one more need not lengthen the file |

## What failed

Taking any read of a missing file for a question refused `netCDF4.Dataset(path, "w")`, which first tries to read the old file's format. Only Python's own
`open` now counts at once. Other code's looks count from the next launch on, since a library looks at a file just before it writes it.

A file that the earlier run had only made was at first always taken for a cache. Generated program 540 counted the lines of a log before that existed,
so such a file is now ahead until the moment at which it was made. Program 740 read a NetCDF input and then replaced it, which wrongly made it a file of the script's own.
Refusing every repeated program also refused a test that runs `stencil jobs`, which uses none of a script's files.

After these changes, 5,000 generated programs ran again with no failure, the 250 careless ones among them, as did 250 in which only the driver uses files. That was before the lasting marks, below.

## What cannot be told apart

In each row, Stencil sees the same calls and the same files. The first script is ordinary and must go on, and the second gets a wrong answer.

| Sound | Wrong |
|---|---|
| `exists(p) or make(p)` | The same, but it also prints whether `p` existed |
| Lists its inputs as it starts, in the folder that gets its results | Counts that listing |
| A shell runs `cp a p`, which looks at `p` and writes it | It runs `test -e p; echo >p`, and prints the answer |
| Under plain `python`, has compiled code that could open files | That code raises a counter in a file. Nothing is seen of either |
| Appends to a log, which must keep the lines of both runs | Appends rows of data, and does not read them until its job is over |
| Keeps a NetCDF file open, and writes records by index | Adds them at the end. Both files grow before they are closed |
| Opens a NetCDF file that it has made, to read this step's record | Reads how many records that has |
| A user supplies an input that tasks first read after an export | The exported script went on to replace it. The two exports are alike |
| A resume opens a file to update, and writes its mended records over the exported run's | It raises a counter there. Both find later bytes, and leave others |
| A script, after its job, or another job, prepares the input of the resume that follows | It replaces that input for another purpose. Either is an edit between two runs, as a user's is |

A launch that depends on any of these is still refused, since the record holds its arguments. The wrong answers lie in what the driver prints or writes, or follow a resume.

## Resumes, and the start of a plain script

A resume once read, without a word, an input of the driver's that the exported script had later replaced. Yet a user may edit such a file on purpose.

| Option | Verdict |
|---|---|
| The export names the driver's inputs, and any change is refused | It refuses an edited configuration, which the documents allow |
| It names them, and the job's marks say who made the change | Those are deleted when the job finishes, and the export outlasts that |
| **Keep one lasting mark for each path that a script has read and then changed** | Chosen. The export needs no change, and it covers inputs that are first read after the export |

That mark holds the job, the job from whose export that was resumed, and the digest that the script left. So it also shows one resume's change to the next. Any other digest is the user's edit.
If the script died before its next call, that digest is unknown, and only the earlier contents are accepted. Such marks take 72 bytes, in `replaced` in the folder of marks, and are never deleted.
An export now also names the paths that tasks found absent.

Under plain `python`, `netCDF4` and `h5py` are wrapped as they are imported, and no longer only while a job is open. To refuse each program before the first launch
would refuse every script that runs `make`. Instead the driver marks what it reads there, if that is newer than its process. A rerun must find the same bytes, and an observed one may not read it and then change it.

## A resume that changes an input in place

A resumed driver's change took the place of the version that the export names. So a second resume that added a line to an input got 80 for 44, with no error.
To except additions refused sound resumes too, and left the same wrong answer for a file opened with `"r+"`.

The rule is now that a change which keeps the old bytes has read them. The driver reports the version that it found, and the change counts only if that is the exported one.
Otherwise the next task to read the file is refused, whatever it finds there, unless the script has replaced the file by then.

| Option | Verdict |
|---|---|
| Fail the job at the change | It refuses a script that only goes on to annotate a file which no task reads again |
| Go on expecting the exported version | A file that lacks one line has that version after the addition, and passed |
| Name the newest version at the export's place | A change takes no room in the record, so one just after the cut has the same place. The export would name its result, and the resume would make it again |

## What is left

- Program 3460 gave a wrong answer again after these marks were built. [Its cause lay elsewhere](unheard-failures.md).
- Under plain `python`, a program before the first launch is judged only by the files that the script then reads, and not by what it prints.
- Each step that appends to a log writes a mark of 48 bytes, and one that replaces what it has read writes two more. That cost has not been measured.
