"""A job that has been calm for minutes loses a worker every 25 s."""

from _cargo import judge

TEST = "a_calm_job_commits_within_the_bound_as_a_wave_of_failures_begins"
judge(TEST, "the test failed", "--test=sim")
