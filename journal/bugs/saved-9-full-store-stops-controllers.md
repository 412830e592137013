# A full store stopped the controllers on its disk

Reports: saved 9.

**How it showed.** Checkpoints did not fit on a disk that stores and controllers shared. The controllers exited, and could not start again, since only a leader deletes abandoned packs.

**Cause.** A store used the last free byte. So did a snapshot of the log, which is large while no checkpoint shortens a job's history, and its failure ended the controller.

**Fix.** Before each write, a store asks how much is free. It calls the disk full if less than 256 MiB would be left, or an eighth of a disk of under 2 GiB.
A snapshot that would leave less than 64 MiB, or a sixteenth, is removed and put off, and the log stays as it is.

**Cost.** One system call for each chunk, and that much room. A quota that the file system does not show as its size gets no reserve. Other programs, or a log that outgrows the reserve, can still fill the disk.

**Test.** `a_store_leaves_room_for_a_controller_on_its_disk`, in `checkpoint/tests/checkpoint/store.rs`, and `a_snapshot_that_does_not_fit_is_put_off`, in `consensus/src/tests/storage.rs`.
