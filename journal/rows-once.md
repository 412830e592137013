# Adding each row of a log once

## The problem

At 82057b98 a rollback cut a task's log back, and only a log that others shared could repeat lines. [The rule for files](one-rule-for-files.md) deleted that with the rest of the undoing.
Rows of a table then repeated with no message, and a woken task could add to a log after its job. The script's own rows had always repeated in a rerun or a resume.

## Tasks after a rollback

| Option | Verdict |
|---|---|
| An append is a draft, which is added to the log as the task ends | Exact even for shared logs. But a kernel that logs why it stops, and then crashes or hangs, would lose just that line |
| A repeated task's lines are dropped if the log has them | Lines that hold the time would repeat, and equal lines of two partitions would be lost |
| Cut the log back to the checkpoint, as [82057b98 did](undoing-appends.md) | A job now ends as soon as all its work is committed, even in the midst of a replay. It would lose committed lines |
| **Cut off only uncommitted tasks' lines, and discard what a replay of committed ones adds** | Chosen |

- A task records the log's length before and after it adds, in the job's store. The first record is synced, so an appending task pays a second sync. That was not timed.
- The next attempt cuts the log at its first use of that name, even a look, since headers are often written only if a log is missing. It does not cut if the records leave a gap: something else has added there.
- Another program's line in the midst of a task leaves no gap. 82057b98 counted bytes to see that, and kept the end aside when it could not. Now the end is always kept, among the user's marks. Beside the log, as at first, it made the folder differ from a serial run's.
- For a log that is open, the preloaded library asks the worker before a task's first write, and again after 0.1 s. If the task is committed or lost, the descriptor leads to `/dev/null` until the task ends.
  The cut waits for 0.2 s after its attempt began, by when every earlier answer has lapsed.
- The records at first counted zeros, which a power cut leaves in place of an unsynced one, as a committed task's. Four of nine tests of power cuts then repeated rows.
- A worker whose kernels keep a log open loads them again after a rollback, since they may remember a header that has been cut off.

- An observer that did not know the new question answered no. So a submitted command that was run again, and any other process that must be observed outside a task, silently lost all that it added to a log. `test_submitted_commands.py` showed it, and the default answer is now yes.
- An unfinished task was at first taken to have written all that followed its first row. An independent tester (a model) had a shell add rows while the cluster was down, and a second job add its whole table, and the rollback cut both.
  Now a task touches its records whenever it asks to write, and a log that changed over a second after that is left uncut.

## Reruns and resumes: built, and taken out

**The rows of a rerun or a resume still repeat.** The design below is in commit 5f2bce77. It took all that the log had gained for the earlier run's own, so where two jobs added equal rows to one table, that tester's rerun ended with 13 rows of 20.
A Slurm test that counts its runs by equal lines failed with it too. A repeated row is better than a lost one. To be sound, the earlier driver would have to record each span that it adds.

Nothing may be cut here. A script may leave out rows while it catches up, its log may hold the traceback of the first run, and a trial from an export must not shorten a finished run's table.

The first version dropped each new line that the earlier run had added. It passed our tests, but [an earlier attempt](putting-the-drivers-files-back.md) had lost rows in just that way:
equal lines may be new rows, another program's, or the first line of a record whose second holds the time. So it was replaced by what that entry left to try.

- All that a step has added is dropped, or none of it. It must be the earlier run's next bytes, and the first step that differs ends the comparison.
- Equal bytes count as a repeat only with more evidence: the driver is still catching up, or they cover all the earlier text, or in a resume no two earlier lines are equal. Tasks of a resumed job need none, since they repeat themselves exactly.
- A script that has been told that it is catching up gets no comparison for the logs that it has begun.

## What remains

- A rerun or a resume repeats the rows of the steps that it repeats.
- Another program's row is cut with a lost task's if it came before that task's last row, or within a second after it.
- A task that is paused between its question and its write can still add one buffer. So can a program that has inherited the log's descriptor.

## Tests

`test_rows_once.py`, and `test_a_log_ends_as_in_a_serial_run`, which is that of 82057b98 again. The generated histories of files compare logs byte for byte again too.
