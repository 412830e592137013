# A checkpoint was called saved although a page of its record had rotted everywhere

**Found by** an independent tester (a model), as the rest of [an earlier bug](saved-23-bad-page-unnoticed.md).

**How it showed.** All copies of a page of a long record were corrupted. Further checkpoints were called saved, and no new driver could continue from them.

**Cause.** Pages took turns to be read again, so that a long record would not slow saves.

**Fix.** Every page is read for each saved checkpoint, like every pack. The checkpoint's timeout waits while that reading goes on, or a long record would never be saved.
An extra checkpoint for input files may still skip the reading. It is then only provisional, as it was already if it skipped inherited packs.

**Cost.** The earlier trial of this measured 3 s a save for each GiB of record. A job that declares its driver's state keeps a short record.

**Test.** `no_checkpoint_is_saved_while_every_copy_of_a_page_is_rotten`, in `controller/src/tests/confirmation.rs`.
