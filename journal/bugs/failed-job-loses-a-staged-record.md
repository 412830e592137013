# A failed job hid a record whose background write was lost

**Found by** the author (a model) of [the fix for a failed job's last record](failed-job-hides-its-last-record.md).

**How it showed.** A checkpoint held a staged record whose files a fault had lost. The job then failed, and the record appeared only after a retry or a resume.

**Cause.** Only the output's next launch repeats a lost write.

**Fix.** A driver that has waited for a committed record in vain exports the failed job into the output's workspace, if its checkpoint is late enough. It writes the record from there, shows it, and deletes the export.

A launch or a fetch in the failing driver was rejected, since a retry would not repeat it. So was writing within the launch, which has every step wait for the disk.

**Cost.** One export, and its room, in that case only. Ctrl-C skips it.

**What remains.** If the checkpoint is from before the record, and the job fails before its replay has got there, no copy exists. A retry computes it again. [A later fix](early-end-drops-a-lost-record.md) leaves that only for the failures of kernels.

**Test.** `python/tests/test_lost_records.py`.
