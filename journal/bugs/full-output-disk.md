# An output's disk that was full for a second failed the job

**Found by** an independent tester (a model), on the core under faults.

**How it showed.** The job failed at once, and before its first save it could not be retried.

**Cause.** A full disk counted as any other error of a kernel.

**Fix.** Workers, and the driver's thread that shows records, try again for a minute. Declaring an output, `flush` and the job's finish still fail at once if the driver finds no room.

**Cost.** A disk that stays full fails the job a minute later.

**Test.** `test_a_worker_waits_for_room_on_the_outputs_disk` in `python/tests/test_last_records.py`.
