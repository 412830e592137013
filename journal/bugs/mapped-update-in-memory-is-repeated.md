# In tmpfs, an update through a mapping was not undone

**Found by** an independent tester (a model), with random programs under faults.

**How it showed.** A task added 1 through `np.memmap`. After a rollback the file held 3 for 2, and the job failed.

**Cause.** Hashes are remembered by a file's times, and tmpfs moves none for a store to a page that was read first. The file seemed unchanged, so its copy was deleted.

**Fix.** A task that has mapped such a file for writing moves the time of its last change as it ends. Every process then hashes it afresh. To remember no hashes in tmpfs would have made every task read its whole input twice.

**What remains.** A file of over 256 MiB is [known by its time of modification](edit-to-a-huge-input.md), which this leaves alone.

**Test.** `test_so_is_a_file_in_memory_that_a_task_has_mapped` in `python/tests/test_rollback_of_files.py`.
