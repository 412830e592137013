# The export of a resumed job was refused for good

**Found by** an independent tester (a model), on batch jobs and notebooks.

**How it showed.** A script wrote its initial field, was resumed, failed, and was exported between restart points. No resume of that export was accepted.

**Cause.** The resumed job had skipped the set-up's write, so its record lacked it. The next driver made it.

**Fix.** The label of each staging field tells exports that the set-up was skipped, and the next driver skips it too.

**Cost.** Such an export of 9819ecfa has no label. Remove the set-up's `write` to resume it.

**Test.** `test_a_resumed_job_may_be_exported_between_restart_points` in `python/tests/test_resumed_outputs.py`.
