# Two open jobs of one script waited for each other

Reports: driver 35.

**How it showed.** `with Job() as ocean, Job() as air:` never ended on a shared cluster.

**Cause.** The first job took every worker, and its script was waiting for the second.

**Fix.** A driver that waits for a queued job is refused if its process's other jobs hold so many workers that too few are left, one of them has taken all that were idle, and no other thread runs the script. The message names `workers=`.
To refuse the second job as it opens would stop a script that finishes the first before it uses the second.

**Cost.** The refusal takes 10 s, and does not wait for machines that may be added later.

**Test.** `test_a_job_that_would_wait_for_ever_for_the_scripts_other_job_is_refused`.
