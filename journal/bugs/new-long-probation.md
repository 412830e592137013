# A job stayed queued beside a quarantined machine that was healthy

Found by the ninth audit, and listed as *long probation*.

**How it showed.** While another job ran, a new one waited for minutes for a machine whose links had long been mended.

**Cause.** A queued job ended a quarantine only if no job ran, since it might just be waiting its turn.

**Fix.** A quarantine of any kind ends after 30 s of health, if the next job in the queue could then start and cannot now. The workers that running jobs would take first do not count.

**Cost.** Such a job can start on a machine whose fault returns after more than 30 s. That costs it a rollback, or some checkpoints if the machine reaches no store.

**Test.** `a_queued_job_gets_a_quarantined_machine_that_has_been_healthy_for_long` and `a_long_probation_is_cut_short_only_if_the_links_work_and_a_queued_job_would_start`, in `controller/src/tests/faults.rs`.
