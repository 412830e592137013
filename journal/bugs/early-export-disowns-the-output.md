# A resumed job that was exported before its first launch disowned its output

**Found by** an independent tester (a model), on batch jobs and notebooks.

**How it showed.** The next resume called the untouched store an old copy.

**Cause.** The exported job had not yet taken the store over, so the manifest did not know it.

**Fix.** Its export says whose records it inherits. Taking the store over sooner would still leave a moment in which the driver may be killed.

**Cost.** None.

**Test.** `test_a_resumed_job_may_be_exported_before_its_first_launch` in `python/tests/test_resumed_outputs.py`.
