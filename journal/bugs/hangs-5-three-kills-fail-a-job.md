# Three kills from outside failed a Python job

Reports: hangs 5.

**How it showed.** One core's Python process was killed three times in a row as it started. The job failed, with advice to install the package.

**Cause.** The third death was returned as the kernel's own error, whatever had caused it.

**Fix.** A third kill ends the worker, as a kill inside a task does, so the job rolls back and the machine gets the blame. A Python that exits or crashes as it starts still fails the job.

**Test.** `test_killing_python_three_times_as_it_starts_fails_no_job`, in `python/tests/test_faults.py`.
