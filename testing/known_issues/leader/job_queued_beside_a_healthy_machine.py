"""While another job runs, a queued job waits for the whole quarantine of a machine that it needs."""

from _cargo import judge

judge("a_queued_job_gets_a_quarantined_machine_that_has_been_healthy_for_long", "a quarantine held up a job")
