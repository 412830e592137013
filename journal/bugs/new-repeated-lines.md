# A rollback to before a file was opened left its lines there twice

Reports: repeated lines.

**How it showed.** A kernel kept a file open with `"w"`, in a loop without `job.steps`. Its worker was killed, the job went back to its start, and the file held `0 1 2 0 1 2 3`.

**Cause.** [The file's mark](new-kept-open-file-emptied-or-doubled.md) knew the task that had emptied it only by kernel, partition and iteration. A later task can share those, so a new process had to append.

**Fix.** Each run of a launch has a *serial*: its block's place in the record, and how many launches the block has run before it. Unlike a tick, that is the same after a rollback. The mark names the serial and the partition as soon as the task ends.
It stops naming them if a lagging partition then writes for an earlier launch, since a checkpoint could hold that line and not the emptying.
It also stops once another task opens the file for writing. A first version did not, and lost data: after a rollback, a second process wrote its part again before the first had emptied the file.

**Cost.** The order for each block grows by a few bytes, so the log, the wire and the hosts' protocol change. Each task costs an `lseek` for each such file, and each opening for writing costs a `getxattr`.

**Limits.** A task that runs again still writes again, as the kernel contract says. So lines come twice if the job goes back to after the opening, if the process that has the file survives, if another task has opened it too, or if another partition, or a part of a tile, is the first to open it. Compiled code that opens the same file is not heard.

**Test.** `test_a_file_is_emptied_again_only_by_the_task_that_emptied_it` and the three after it, in `python/tests/test_open_files.py`.
