# One rule for files, in place of undoing them

## The problem

At de666aec a rollback put tasks' files back from copies, cut their logs, and fenced each call. A driver left marks so that a rerun or a resume could be refused
if it found a later version. That caused 23 of the 61 listed bugs that lose data or answer wrongly, and 43% of the last round's rework. Most refusals came only
after a fault, when a long job could least afford one. Files also cost checkpoints: one for each `job.wait()` after a read, and one before the script used a task's file.

## The rule

Files are written whole, and what the job has read does not change until the job has ended. A log is only added to, and is not read.
[The manual](../docs/files.md#the-rule-for-files) has the details. Work that is repeated then reads what it read before, and writes what it wrote before, so nothing needs undoing.

## The options

Only the first and the last were built.

| Option | Verdict |
|---|---|
| [Undo every change](undoing-files.md), as de666aec does | It allows most scripts, and has the bugs and costs above |
| Undo only names, with hard links in place of copies | Exact for tasks, but it keeps the saves, the gates and the undoing once in each attempt. We guessed 700 lines less |
| The driver publishes drafts at each commit, as it does outputs | A loop that workers run must read its own files while the driver is away, which needs a view of versions across machines |
| Drafts of whole folders | A log that is opened in a new folder and kept open would be lost when a replay's draft is dropped |
| **Each task publishes its files as it ends, unless it is committed already** | Chosen |

## How it works

- **Drafts.** The preloaded library sends a task's writes to a hidden name in the same folder. One question to the leader precedes the renames. A later attempt deletes the drafts
  that earlier ones have listed, so a woken worker writes to a file with no name. That replaces the gates, and also stops mappings and buffers, which no gate could.
- **No saves.** A replay of committed tasks writes drafts and drops them. So the script can use a task's file at once, and an input never changes, so no wait needs a checkpoint.
- **Refusal before harm.** The controllers hear of a read only at a commit, which is after the write. So a read leaves a symbolic link in the job's store, which a writer on any machine sees first.
- **Names.** The rule cannot forbid asking for a file and then making it, since Fortran, NetCDF and `cp` all do. Such a name gets a lasting note, and a replay or a resume is shown it as absent.
- **The script** is held to the rule in memory. Its drafts last for a step, because a rerun repeats a step whole or skips it. Of its marks, only those of names remain.

The controllers' ledger stays, since it finds races. So do its checks of copies, because logs of formats 4 and 5 must be applied as they were.

## What it gains

The product has about 2,500 fewer lines. Thirteen bugs left the list, and two joined it. [An independent tester (a model)](trying-the-rule-for-files.md) counts ten as ended, and listed three more.

| Bugs | Why they are gone |
|---|---|
| Export without its files; Finished lost history; Changed file with an unobserved driver; Link to a task's file; File read on a first call | What the job has read does not change, and a task refuses what something else has changed |
| Change through a new hard link | It is refused before the change |
| Resume lists later files; Later traces of tasks | A listing or a question fixes its answer, or the resumed task is shown the name as absent |
| Saves after writers; Wait with full disks | Files cost no checkpoints |
| Rerun repeats a change to a file; Lines of a set-up call; Log that is held open | A record is refused, and no log is replaced. But repeated lines are now the rule, so these three are partly defined away |

Tiny kernels that open a file are still several times slower than those that open none. No network file system was tried.

**So the rule missed the bar that we set for it,** which was twelve bugs ended, and every refusal before any harm. It was kept all the same, because the product was at its limit of 110,000 lines,
and the work on sick machines, saves and shared clusters could not have landed without this deletion. Undoing is in commit de666aec. Repeated rows in an appended text file were the price that had to be removed first.

## Meeting the bar

| Change | What it ends |
|---|---|
| [Each row is added once](rows-once.md) | "Appended rows repeat" after a rollback, "Late lines in a log", and the rest of "Log that is held open". |
| A task's draft can stand for a whole folder that it clears with `shutil.rmtree` | The refusal of `to_zarr(mode="w")` in a second run or a resume |
| The script may save over a file that it read only as it started | The refusal at the end of a second run |

The reruns' part of the first [lost rows, and was taken out](rows-once.md#reruns-and-resumes-built-and-taken-out). So eleven of the thirteen bugs are gone by our own count, which is still one short of the bar. No independent tester has counted again.

Both late refusals now run, since neither could be made earlier. A first run cannot tell `if exists(restart): load` from `if not exists(result): compute`, and a first `to_zarr` finds nothing to remove.
A restart file's rerun is refused, as at de666aec, if the driver dies between the save and the job's end. That costs only the choice between the two versions.
The removal of a folder is announced by Python's `shutil.rmtree`, and is not inferred from the calls. By its first `unlink` a task has listed the old folder, and a replay would list another.

The audit once checked that no rollback passes a `job.wait()`. That protected inputs which the script changed after a wait. Such a change is now refused and a wait saves nothing, so the check has no promise left, and stays deleted.

## What users lose

Added records, databases, direct access and writable mappings across steps; replacing or deleting an input while the job runs; reading a log in the job;
and listing the folder to which tasks write. No example, and no script of the guide, needed a change.

Three refusals come after the change, though in the first run: [the manual lists them](../docs/files.md#the-rule-for-files). The size of a file that a task looks at and then replaces
can differ in a replay, which undoing got right.

## Wrong guesses

- Writes in place without a read seemed safe to repeat. But Fortran's unformatted `position="append"` reads only the length, and would add its records twice.
- Fortran's default `open` does not empty a file, so every dump of a second run looked like an update. A sequential unit that is first written at its start leaves nothing old, and now counts as whole.
- A rename counted as a read at first. That refused every script which moves old results aside as it starts, and every rotating logger.
- What a script read between two jobs bound the second. That refused a sweep whose jobs write the same name, and only after its first job had run.
- Tasks could remove files, with a note that showed a replay an empty one. A cluster that was put back from a copy lacked the note, so removal is now refused.
- With nothing cut back, a power cut left zeros in a log where lines had not been synced. The test of power cuts found that, and work that is run again now first trims them.
- A name was hidden only from tasks at or before the place of its maker. An audit found that a retry can issue that launch again at a later place, so an undone task's names are now hidden until it has run again.
