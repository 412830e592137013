# Sound jobs failed over a log, or over an input that a kernel had restored

Reports: new, from the review of the rest of driver 2.

**How it showed.** A set-up call read a log, which then grew, and the job failed at its next rollback. A kernel gave an input its first contents again, and the next task to read it failed.

**Cause.** A checksum said only that a file had changed. And first contents were always blamed on a rerun.

**Fix.** If a file still begins as it did, a repeated call is given a copy of that part. A driver that has launched a writer holds a shared lock on one byte beyond the end of its script, and tasks blame no rerun while they see it.

**Cost.** A copy of up to 256 MiB for each such call. A rerun's reset goes unnoticed while its predecessor still lives and holds the lock. Where files cannot be locked, or once the driver is gone, a restored input still fails the job by name.

**Tried, and undone** (*restored input*). After each task, the host marked the files that it had emptied with their times of change, and first contents with a current mark were trusted. The case `restored_input_fails_without_a_driver` held.
But a kernel wrote 7 to the file, and the file was reset to 1, as by a rerun, before that task ended. The mark then vouched for the reset, and the next kernel read 1 with no error. Today that job fails by name. A host cannot hear what a task writes, since NumPy writes through the descriptor.

**Test.** `test_a_set_up_call_may_read_a_stream_or_a_log_that_grows` and `test_a_kernel_may_read_the_first_contents_that_another_has_put_back`, in `python/tests/test_input_files.py`.
