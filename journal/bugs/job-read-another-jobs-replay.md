# A job read the files of another job's replay

**Who found it.** An independent tester (a model), on users' files.

**How it showed.** Two jobs of one script were coupled through a file. The first rolled back, and the second read an early version: 5 for 10.

**Cause.** A job whose tasks only wrote was not saved before another read its files.

**Fix.** Before a launch that may read files, the driver has its other jobs save whatever has changed files. To save in `wait` would have missed a job that opens later, and a script that does not wait.

**Cost.** Coupled jobs save at each exchange. Jobs that read no files save only at each other's first launches.

**What remains.** Only the jobs that one thread drives are saved for each other.

**Test.** `test_a_job_reads_another_jobs_file_only_once_no_rollback_can_change_it` in `python/tests/test_rollback_of_files.py`.
