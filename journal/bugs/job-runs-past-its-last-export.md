# A job ran on past its time limit's export

Found by an independent tester (a model), on Slurm.

**How it showed.** Tasks that updated a file made the export unusable, and the stores were deleted.

**Cause.** Nothing held the job at the cut.

**Fix.** The batch script shows a file, and the driver halts at its next step, after a restart point. It costs one `access` call a step under Slurm. Loops that do not use `job.steps`, Rust drivers and steps that were issued already are not held.

**Test.** `test_the_time_limit_leaves_files_as_they_were_at_the_export`, in `deploy/slurm/test.sh`.
