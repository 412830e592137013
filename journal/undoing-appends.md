# A rollback cuts off what tasks have appended

## The problem

Files that were opened to append were never put back. So a task [read doubled records](bugs/rollback-doubled-appended-records.md), and [a shelf broke](bugs/rollback-damaged-a-shelf.md).
But the script, other partitions and other programs may add to the same file, and none of their lines may be lost.

## The options

| Option | Verdict |
|---|---|
| Copy the file, like any other | A growing log is copied at every checkpoint, and others' lines are lost |
| Note its length at the first addition after a checkpoint | Others' lines are lost |
| Send additions to a private file, and add them at the commit | `tell`, `a+` and reading back would all be wrong |
| Take the tasks' bytes out from among the others | It races with whoever still adds |
| Note its length before and after each task | Built first. It misses a line that comes in the midst of a task |
| Also count the bytes that the task writes | Chosen |

## The rule

A task notes where the file ends before it adds to it. For a log that is open already, the preloaded library tells the worker before each task's first write.
After the task, the note gains the new length, and the count of bytes that passed through the library.

- If the counts add up to all that lies beyond the checkpoint's length, that is cut off.
- If the spans leave a gap, or exact counts fall short, something else has added. Nothing is cut, and the job may no longer read the file.
- Some counts are not exact: those of a killed task, of a shell's `>>`, and of a C stream that writes by itself. If the spans leave no gap, the end is cut off, but is first kept aside, with a warning.

A lost task may still have the file open, so it is then replaced by a new one. That would strand anyone else who has it open.
So it is cut in place if the script says that it holds the file, or another program on the restoring machine has it open for writing.

A lost task gets a private file for a log that it opens. If its kernel already serves the next attempt and keeps that file open, the worker starts again, since later lines would be lost.

A log that was made and later removed has a copy, which brings its folder back until the log is cut. At first that folder then stayed, as seeds 11 and 19 of the generated programs showed.
Now a folder that has to go sees to its contents first.

## What remains

- A woken task can add to a file that was cut in place, if it had begun to do so before its pause.
- A program on another machine that holds the log open, and has added nothing since the checkpoint, is left with the old file if that is replaced.
