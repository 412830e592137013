# A script's second job was refused without cause

Reports: none; found in the reviews of driver 8 and driver 35.

**How it showed.** Two open jobs that had shared the workers out both failed if a machine was away for 10 s as the second began. And a reference run was refused after the resume of an earlier release's unnamed job.

**Cause.** Only connected workers were counted. Any second job was taken for a possible owner of the export.

**Fix.** A job is refused only if another has taken all idle workers. A reference run has no exports, and claims none.

**Cost.** Jobs whose `workers=` add up to more than the cluster has wait for more, as one such job does.

**Test.** `test_jobs_that_have_shared_out_the_workers_wait_for_missing_ones` and `test_a_reference_run_may_follow_an_earlier_releases_unnamed_job`.
