# A rerun that was answered from records found a later job's file

**Found by** an independent tester (a model), on [the records of later jobs](rerun-repeats-a-later-job.md), which caused it.

**How it showed.** Each year's job wrote `s.npy`, and the driver was killed after the last. The rerun copied the second year's file over the first year's archive, and only then was refused.
A job that only read `s.npy` was computed again, and gave 101 for 11.

**Cause.** A job that is answered from its record does not write its files again, so they stay as the last job left them. The script's reads were judged only when the next job opened, and a job's reads not at all.

**Fix.** The records of later jobs are held back, so only the first job is answered from one. The same loss was shown after that job, in earlier releases too.
Between jobs, the script and its programs are denied reading a file that differs from what that job had left. To rename or update a file counts as reading it.

At first only the job just before was compared. The loss still happened if another job lay between the writer and the script's copy. So the driver now follows each file through all its jobs, until one of them or the script writes it again.
A log has no version to compare, and two of one length are common. It counts as changed if another job has [marked](update-that-no-driver-heard-of.md) it since.

**Test.** `test_nor_one_that_a_job_with_no_record_has_written` and the two after it, in `python/tests/test_later_jobs.py`.
