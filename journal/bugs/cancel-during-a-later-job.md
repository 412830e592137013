# A submission could not be cancelled during a later job

Found by an independent tester (a model), on Slurm, drains and submitted scripts.

**How it showed.** `stencil cancel sea` said that the job had ended, and the script ran `sea-2` to its end.

**Cause.** Nothing tied [a later job](rerun-repeats-a-later-job.md) to its submission.

**A fix that is held back,** with [the records of later jobs](rerun-repeats-a-later-job.md) on which it rests. It is in commit 4c9c93ad, and its test is expected to fail.
Cancelling a finished submission cancels its live later jobs.

**Test.** `test_a_submission_is_cancelled_by_its_name_during_a_later_job`.
