# A repeated submission reported the end of another job

Found by an independent tester (a model), who checked a record of requests against the promises.

**How it showed.** `stencil submit --wait` failed. A second job of the same name finished. The first command, repeated under its key, then exited with 0.

**Cause.** The log remembered only that the key was accepted, and the command followed the newest job of its name.

**Fix.** The log keeps the job's id with the key, and the command follows the job of its key.

**Cost.** If the cluster has forgotten that job, or the key is from before an upgrade, the repeat exits with 4.

**Test.** `a_repeated_submission_reports_its_own_job_although_another_has_taken_the_name` in `crates/cli/tests/cluster/submit.rs`.
