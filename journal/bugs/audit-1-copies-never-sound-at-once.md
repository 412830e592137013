# A checkpoint's copies were never all sound at once

Reports: audit 1.

**How it showed.** A new copy was corrupted while its checkpoint waited 3 s for another shard, and the checkpoint was then acknowledged.

**Cause.** Only inherited packs were read again. A new one counted from its writing on, however long the save was pending.

**Fix.** Once every copy is in, the holders read all of them again. If that leaves a pack with too few, the whole round is repeated after the repair.
So every copy was sound at the moment at which the last round began. Sparing the copies that are only a second old would narrow the hole and not
close it, and would spare few of a large checkpoint's.

**Cost.** Each machine reads from its disk all that it has just stored, which is three times its state. That uses no network and runs beside the job,
but each save takes longer by that time and a round trip. A new leader has a pending checkpoint read again.

Large new copies are [now read behind their writer](../cheap-saves.md#reading-behind-the-writer), and only checked for changes at the end.

**Test.** `a_new_copy_that_goes_bad_while_the_last_is_awaited_does_not_count`, in `controller/src/tests/confirmation.rs`.
