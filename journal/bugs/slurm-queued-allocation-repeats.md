# A queued allocation repeated a job that had finished

**Found by** an independent tester (a model), on Slurm and unattended runs.

**How it showed.** A chain was one allocation longer than its job needed. The last went on from an old export, and the result was appended twice.

**Cause.** Nothing said that the job had finished.

**Fix.** A run that ends well leaves a note for each batch job of its name that is queued then. One with the same command exits at once. A line that is submitted later still runs, since its script may have been given more steps.

**What it first made worse.** An independent tester (a model) queued runs that differed only in a variable, and they were skipped. Without an export, a batch job is now skipped only if it has a dependency and the same variables too.

**Test.** `test_an_allocation_that_was_queued_behind_the_last_does_not_repeat_it` in `deploy/slurm/test.sh`.
