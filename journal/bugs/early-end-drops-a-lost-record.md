# Ctrl-C, or an error in the script, dropped a record whose write was lost

**Found by** a review (by a model) of [the fix for failed jobs](failed-job-loses-a-staged-record.md).

**How it showed.** A fault or a full disk lost a committed record's background write. Ctrl-C then cancelled the job, and freed the only copy. An error in the script hid the record until a retry, unless a checkpoint happened to hold it.

**Cause.** The driver ended the job first, and only then looked for the record, if at all.

**Fix.** It takes a fresh checkpoint while the job lives, and writes the record from that. It repeats this while a replay advances. An interrupted job also waits up to a minute for a full disk, as a running one does, and is then cancelled. A second Ctrl-C cancels at once. Either way the driver names an output that may lack its record.
The first version failed such a job instead, to keep its checkpoint. But Ctrl-C is promised to cancel.

**Cost.** One export, in that case only. It waits 30 s for the end of an iteration if the script has stopped inside one.

**What remains.** If a kernel fails, the job ends before its driver can act. A lost record that no checkpoint holds must then be computed again, by a retry. A failed job runs no tasks, so nothing else can.

**Tests.** `python/tests/test_lost_records.py`.
