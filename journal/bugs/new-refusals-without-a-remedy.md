# Two refusals hid how to reach kept work

Reports: none; found in review.

**How it showed.** `stencil export` said only that a job had ended, if a later one of its name had saved nothing. The Slurm script said that a folder held no cluster, if it was only not private.

**Cause.** The messages did not name the remedy.

**Fix.** They name `stencil retry` and `chmod 700`. The export is still refused, since the kept checkpoint is another run's, and must not pass for the last one's.

**Test.** `test_the_refused_export_of_a_job_that_saved_nothing_names_the_kept_one`, and `test_a_folder_that_another_account_planted_is_not_believed` under a real Slurm.
