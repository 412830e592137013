# Ctrl-C, or an error in the script, dropped a record whose write was lost

**Found by** a review (by a model) of [the fix for failed jobs](failed-job-loses-a-staged-record.md).

**How it showed.** A fault or a full disk lost a committed record's background write. Ctrl-C then cancelled the job, and freed the only copy. An error in the script hid the record until a retry, unless a checkpoint happened to hold it.

**Cause.** The driver ended the job first, and only then looked for the record, if at all.

**Fix.** It takes a fresh checkpoint while the job lives, and writes the record from that. It repeats this while a replay advances. If the record still cannot be shown, or a second Ctrl-C ends the wait, an interrupted job is failed and not cancelled. That frees its cores and keeps its checkpoint.

**Cost.** One export, in that case only. With a full disk, a development build on busy cores took 38 s to end.

**What remains.** If a kernel fails, the job ends before its driver can act. A lost record that no checkpoint holds must then be computed again, by a retry.

**Tests.** `python/tests/test_lost_records.py`.
