# A full temporary folder failed a native job

**Found by** an independent tester (a model), on the core.

**How it showed.** The disk under one node's `TMPDIR` was full. A job whose Fortran kernel logged to another disk failed at once, and blamed that disk.

**Cause.** Audits and repeated set-up calls write to private copies, which could lie only there.

**Fix.** They go to `/dev/shm`, or beside the file, if that has more room and `TMPDIR` has under 256 MiB. Skipping the audit would not have served set-up calls.

**Test.** `test_audits_need_no_temporary_folder` in `python/tests/test_later_copies.py`.
