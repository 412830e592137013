# A queued allocation repeated a job whose batch job was cut short

Found by an independent tester (a model), on the operator's tools.

**How it showed.** `scancel` came while the script plotted. The next allocation ran the job again: 40 for 20.

**Cause.** Queued allocations were told of a finish only by the clean-up.

**Fix.** A watcher tells them as the job finishes. It looks every two seconds, so a cut within those is still missed.

**Test.** `test_nor_one_whose_batch_job_was_cancelled_after_it`, in `deploy/slurm/test.sh`.
