# A Fortran set-up call that opened the model's log failed the job

**Found by** an independent tester (a model), on compiled kernels.

**How it showed.** A call opened a log with `newunit`, and partition 0 wrote its header. The job failed with "File already opened in another unit".

**Cause.** The call is [undone between partitions](call-skipped-in-some-partitions.md), which closes no unit. Units were compared only in a library that reads some.

**Fix.** A call that opens or closes a unit is never undone. The other partitions make it in a spare copy.

**Cost.** Such a call loads the library once for each partition.

**Test.** `test_it_may_leave_its_log_open` in `python/tests/test_units_of_fortran.py`.

**Since then,** the change that caused this has been [held back](fixes-held-back.md#sharing-a-common-library-and-a-call-in-every-partition), which ends the bug.
