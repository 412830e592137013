# A job with no `workers=` started again on too few, or not at all

Found in the review of the fix for [leader 8](leader-8-shrunk-job-cannot-be-woken.md).

**How it showed.** Such a job took whatever was idle, however large its lists were. If it had spares, it waited for ever on a cluster that could just hold it.

**Cause.** The checkpoint's size only decided whether to lower `workers=`. Spares were given up only once a single worker was left.

**Fix.** A job with lists starts on fewer workers than before only if those have room for its checkpoint. It gives up its spares before any worker.

**Cost.** Such a job can now wait in the queue where it used to exceed `--memory`.

**Test.** `a_job_that_takes_all_workers_starts_again_only_on_enough_for_its_lists` and `a_job_that_has_run_does_without_the_spares_that_the_cluster_has_lost`, in `controller/src/tests/memory.rs`.
