# A rerun from another host began at step 0 over a failed job's output

Found by an independent tester (a model), on the operator's tools.

**How it showed.** Five committed records became none, with no message. An upgrade did the same.

**Cause.** Only a file in the driver's copy of the cluster's folder said that no driver had seen the job end.

**Fix.** The log says whether a failure has been heard of: by the job's driver, by a wait for a submitted job, or by `cancel`. Otherwise the next open or submission is refused once, as it is applied. Those requests are logged in a new form, so old entries do what they did.

**Cost.** One more entry for each failure. A job that failed before the upgrade may cause one needless refusal. A failed job with no checkpoint is forgotten after 128 others, as before.

**Test.** `python/tests/test_failures_in_the_log.py`.
