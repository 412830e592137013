# Checkpoints were saved long after a page had gone bad

Reports: saved 23.

**How it showed.** All copies of a page were deleted, and a checkpoint was saved half a second later. When they were corrupted instead, one was saved
8 s later. No driver could continue from either.

**Cause.** Only the stores' own timers looked at pages: every 2 s for their files, and at 8 MiB a second for their bytes.

**Fix.** A node answers a confirmation only after its store has looked for all its files, and reported those that are gone. Pages are also read again
before each acknowledgement, in turns, since a record may have 100 GB. A turn has batches of 32 pages on a machine, and no batch but the first
begins after a tenth of the time since the last turn, or after 5 s. A record that fits in a turn is read whole.

**What remained,** until [the whole record was read](three-rotten-copies.md). In a longer record, a page whose three copies all rot between two of its turns is found only at the second.

**Why it remains.** Rot shows only to a reader. If a checkpoint is acknowledged with some page unread since it began, the run in which that page had rotted looks the same, and is acknowledged too.
More copies, parity or digests change nothing, since they too must be read. So every checkpoint would have to last as long as a reading of the whole record, which grows without bound.
A job with a cap on lost work is held meanwhile, and so would miss promise 9's minute; one without would have that much more work unsaved at every failure.

We tried it, by letting each turn go round the whole record. The known issue's script then held. These are the saves in 20 s of a job that asks for two a second, on three stores of one busy host, in a development build, from one run each.

| Record | In turns | Read whole |
|---|---|---|
| 320 MiB | 39 | 16 |
| 1,280 MiB | 39 | 5 |

That is 3 s for each GiB, or five minutes for 100 GB, so we undid it. It would also have saved no work, and only told of the loss sooner: a new driver needs that page whichever checkpoint is the saved one.

**Cost.** A confirmation opens each file of a store. A long record delays each save by a tenth of the interval, or by 5 s, and one batch.

**Test.** `every_page_is_read_again_*` in `controller/src/tests/confirmation.rs`, `a_store_reports_a_missing_file_*` in `checkpoint/tests`, and
`a_confirmation_is_answered_once_*` in `node/src/logic/tests.rs`.
