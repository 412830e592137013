# Checkpoints were saved long after a page had gone bad

Reports: saved 23.

**How it showed.** All copies of a page were deleted, and a checkpoint was saved half a second later. When they were corrupted instead, one was saved
8 s later. No driver could continue from either.

**Cause.** Only the stores' own timers looked at pages: every 2 s for their files, and at 8 MiB a second for their bytes.

**Fix.** A node answers a confirmation only after its store has looked for all its files, and reported those that are gone. Pages are also read again
before each acknowledgement, in turns, since a record may have 100 GB. A turn has batches of 32 pages on a machine, and no batch but the first
begins after a tenth of the time since the last turn, or after 5 s. A record that fits in a turn is read whole.

**What remains.** In a longer record, a page whose three copies all rot between two of its turns is found only at the second. Nothing but
reading the whole record for each checkpoint could close that.

**Cost.** A confirmation opens each file of a store. A long record delays each save by a tenth of the interval, or by 5 s, and one batch.

**Test.** `pages_take_turns_*` in `controller/src/tests/confirmation.rs`, `a_store_reports_a_missing_file_*` in `checkpoint/tests`, and
`a_confirmation_is_answered_once_*` in `node/src/logic/tests.rs`.
