# A woken task wrote to a file that it had open

**Found by** a review (by a model) of [the fence](../undoing-files.md#a-job-with-no-replay).

**How it showed.** A task was paused with a file open, its job was cancelled, and the user wrote that file. The task woke, and overwrote it. A woken task also added to a log that a rollback had left in place.

**Cause.** Only calls that take a path asked whether the attempt was over.

**Fix.** A write through a descriptor asks too, if the last answer is a tenth of a second old. So do `fflush`, `fclose` and a large `fwrite`. A lost task's descriptor then leads to a private copy, or for a log to nothing.
Replacing the open files as the job ends was rejected, since that can cut off whoever else writes them by then.

**Cost.** One reading of the clock for each write to a file. A task that writes for long waits for the leader ten times a second.

**What remains.** No call is made for a store through a mapping, for the C library's own flush of a full buffer, or by a program to the output that it has inherited. A pause can also fall between the answer and the write.
Only the kernel could close those, and it has no call that revokes a descriptor. An MPI rank does not use this library.

**A log that others hold.** A rollback either keeps a log's inode, which such a write still reaches, or replaces it, which leaves any other holder with the old one. It keeps it for the holders that it can see, and no call shows another machine's.
To keep it always would repeat lines in every log of a shared file system whose worker was paused in `fprintf`.

**Tests.** `test_a_paused_task_of_a_cancelled_job_makes_no_further_change` in `python/tests/test_rollback_of_files.py`. Its case of a mapping is expected to fail, as is `test_a_log_keeps_the_lines_of_a_program_on_another_machine`.
