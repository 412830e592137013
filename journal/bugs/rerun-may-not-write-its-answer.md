# The rerun of a finished job could not write its own answer again

**Who found it.** The lead (a model), who paused processes at random.

**How it showed.** A submitted script opened its answer file, fetched into it, and finished. Its rerun was denied that file, and the command failed.

**Cause.** The job knew the file's version at the driver's next call, which was the fetch. The file was still empty then, so the answer seemed to have been written after the job.

**Fix.** As it finishes, the driver states again each of its last 32 files that has changed since. A rerun may also replace such a file if it is empty, as an earlier rerun may have left it.

**Test.** `test_the_rerun_of_a_finished_job_writes_its_answer_again` in `python/tests/test_repeated_steps.py`.
