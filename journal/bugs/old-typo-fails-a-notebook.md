# An old typo failed a notebook's open job

**Found by** an independent tester (a model), on batch jobs and notebooks.

**How it showed.** At shutdown the job failed with an error from an earlier cell, and lacked its last record.

**Cause.** `sys.last_value` was taken for what had ended the script.

**Fix.** It is ignored if it ended only a cell, or a line at a prompt. A script that IPython runs still fails its job.

**Cost.** None.

**Test.** `test_a_typo_at_a_prompt_does_not_fail_the_job` in `python/tests/test_last_records.py`.
