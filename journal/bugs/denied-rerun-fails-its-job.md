# A rerun that was denied a removal failed its job

Found by an independent tester (a model), on a record of clients' requests.

**How it showed.** The refusal promised that the job was unharmed, and the job failed.

**Cause.** The denial was an exception in the `with` block, as was any error that followed from a swallowed one.

**Fix.** A driver that has been denied a call, and is still catching up, leaves without failing the job.

**Cost.** None.

**Test.** `test_a_rerun_that_is_denied_its_clearing_leaves_the_job_unharmed` in `python/tests/test_skipped_effects.py`.
