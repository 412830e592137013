# With many workers on a machine, a long save never succeeded

Reports: scale 4.

**How it showed.** Three machines with 64 workers and disks of 75 MB/s saved nothing in 200 s, with no fault.

**Cause.** A store served 256 transfers, and left the rest unread. Their writers gave up after 20 s of silence, which failed the checkpoint, and every retry did the same.
Deletions, repairs and readings waited for the same places.

**Fix.** A store answers each write at once: it is ready, busy, or stuck. A writer that finds a holder busy lets go of all three, and asks again soon, so no two writers wait for each other.
A stuck store is left behind, like a silent one. Writes get half of 512 places. A writer waits 300 s, and not 20 s, while all its holders are slow to take a chunk.

**Cost.** The wire format changed, and each write takes one more round trip. A writer that is cut off from all its holders in the middle of a write is now noticed by the checkpoint's timeout.

**Test.** `a_busy_store_obeys_orders_and_its_writers_wait_for_their_turn`, in `checkpoint/src/transfer/tests.rs`.
