# A rerun that was answered from records found a later job's file

**Found by** an independent tester (a model), on [the records of later jobs](rerun-repeats-a-later-job.md), which caused it.

**How it showed.** Each year's job wrote `s.npy`, and the driver was killed after the last. The rerun copied the second year's file over the first year's archive, and only then was refused.
A job that only read `s.npy` was computed again, and gave 101 for 11.

**Cause.** A job that is answered from its record does not write its files again, so they stay as the last job left them. The script's reads were judged only when the next job opened, and a job's reads not at all.

**Fix.** Between jobs, the script and its programs are denied reading a file that a later job has written. A job keeps its record if it has read a file from one that does.
A second tester (a model) showed ensembles refused whose members only read a spin-up's file. Using the record only if a later job had changed that file served them, but a third tester then got 1000 for 10: the script's own writes, and those of a job with no record, are not seen. That was undone.
A later job with no record names no files, and the tester showed the same loss after a script's first job, in earlier releases too. So the script is also denied a file that differs from what the job just before had left. To rename or update a file counts as reading it.

The loss still happened if another job lay between the writer and the script's copy. So the driver now follows each file through all its jobs, until one of them or the script writes it again.
A log has no version to compare, and two of one length are common. It counts as changed if another job has [marked](update-that-no-driver-heard-of.md) it since.

A script that [resets](rerun-cannot-prepare-a-later-jobs-file.md), moves or removes such a job's files is refused when it is run again, although nothing is harmed.
Computing the job again would serve it, but a script that resets a file only when some marker is missing looks the same to the controllers, and its update would then count twice.

**Test.** `test_one_that_reads_such_a_jobs_file_does_not_find_a_later_version` and the two after it, in `python/tests/test_later_jobs.py`.
