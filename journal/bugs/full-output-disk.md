# An output's disk that was full for a second failed the job

**Found by** an independent tester (a model), on the core under faults.

**How it showed.** The job failed at once, and before its first save it could not be retried.

**Cause.** A full disk counted as any other error of a kernel.

**Fix.** Workers, the driver's thread that shows records, and the job's last flush try again for a minute. Declaring an output and the script's own `flush` raise at once, and the script may call them again. Workers cannot wait for good, since a task that never ends is taken for a hang.

**Cost.** A disk that stays full fails the job a minute later.

**Test.** `test_a_worker_waits_for_room_on_the_outputs_disk` in `python/tests/test_last_records.py`, and `test_a_finishing_job_waits_for_room` in `python/tests/test_lost_records.py`.
