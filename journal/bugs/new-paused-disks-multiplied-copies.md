# Disks that paused together multiplied the copies of pages and constant fields

Reports: none; found in the review of saved 12.

**How it showed.** Six sound disks of nine paused for 20 s during a proof. The others took copies from the very disks that were late, and pages ended with six copies.
Those of pages and constant fields stay until the job ends, so each such pause could use up more of the disks.

**Cause.** The fix of saved 12 copied a pack until three of its holders were not late, however many it had.

**Fix.** A pack is copied only while one or two of its holders are late, so pauses give none more than five copies.

**Cost.** A pack with three late holders is waited for, [for a minute if it has a fourth](new-third-hung-holder-stops-checkpoints.md). A pause can still fill disks of the advised size for a few checkpoints, as the loss of machines can.

**Test.** `disks_that_often_pause_together_do_not_multiply_what_is_kept_for_good`, in `controller/src/tests/stores.rs`.
