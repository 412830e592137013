# A closed Python host was started again without end

Reports: hangs 1, hangs 4, grids 13, driver 24.

**How it showed.** A worker left a job while a core was loading a Python kernel, or had a batch of short tasks. The core then started Python over and over.
If the worker rejoined that job, after a pause or a prompt retry, the job hung. If it joined another, it killed itself three seconds later, and that job rolled back.

**Cause.** Once a job's hosts were closed, each was ended after its next reply, even if that only asked for code. The task then asked a new host, which needed the code again.

**Fix.** A task fails at once if its job's hosts are closed, and a busy host is ended without waiting for its reply. Nobody sees that failure, since the worker has dropped the run.

**Test.** `test_a_job_that_ends_while_python_starts_leaves_its_worker_to_the_next`, in `python/tests/test_faults.py`.
