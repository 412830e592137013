# Each new process emptied a file that was kept open with "w+"

Reports: rest of engine 3.

**How it showed.** A cached function opened a file with `"w+"`, and each task added a line. After a worker was killed, the job succeeded, and the file held only the later steps.

**Cause.** Only mode `"w"` was [marked](engine-3-buffers-of-libraries.md). Going on at the end would not do here: a table that is written on opening would come twice, and a kernel that reads it would give a wrong answer.

**Fix.** If the [opening has an exact name](new-misplaced-records.md), the file bears that name, the kernel's snapshot, and its length after the last task. A new process with the same name and snapshot cuts off what a killed task left beyond that length.
Its cached function then runs from offset 0, and so writes its header or table over the earlier copy. As it returns, the file goes to its end. Any other opening empties the file, as before. So does this one, once a task has sought to anywhere but the end, has asked for the descriptor, or has extended the file other than through its buffer. Earlier versions missed `os.lseek`, followed by `os.write` or by the file's own `write`, and gave a work file's stale size.

**Cost.** A `getxattr` and an `fstat` in each task for each such file, a `setxattr` if its length has changed, and an `lseek` for each write that reaches it. Each opening that empties a file costs a `removexattr`. The lines of tasks that run again now come twice, as with `"w"`, even where the emptying used to remove only those.

**Tried, and undone.** A first version also kept files in which tasks seek. A kernel that wrote a growing work file from its start, and then read it or took its size, found the bytes of undone tasks after a rollback, and gave a wrong answer.
A task that seeks and writes may be storing a record, which must be kept, or may go on to ask for the size, and need the later records gone. Only a copy of the file in each checkpoint would serve both.

**What remains.** A file in which tasks seek is still emptied. So is one whose descriptor is asked for, even for `os.fsync`, and an unbuffered one. So is one in scratch, or one that a library opens: nothing shows where their header ends. Going on at the end of those was tried: it kept the lines, but doubled a table that is right today.

**A regression of this fix, still open** (*readable file not empty*). A cached function that looks at the file as it opens it finds the earlier tasks' data there, and a kernel that uses what it found gives a wrong answer.
One that took the file's size, or read it, got 6 bytes after its worker was killed. Plain Python gives 0, and so did commit 907e83f9. No mend was tried.

**Test.** `test_a_file_that_can_be_read_too_outlasts_a_worker` and the two after it, in `python/tests/test_open_files.py`. `testing/known_issues/engine/new_process_empties_a_readable_file.py` shows what remains, and `readable_file_is_not_empty.py` beside it the regression.
