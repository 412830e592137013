"""A job whose only machine has a slow network starts again to take in a new worker."""

from _cargo import judge

TEST = "a_job_that_starts_again_on_a_slow_network_commits_within_the_bound"
judge(TEST, "the job missed the bound", "--test=sim")
