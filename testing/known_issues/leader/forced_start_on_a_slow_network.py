"""The simulator makes a job start again just as both its machines get a delay of 157 ms."""

from _cargo import judge

TEST = "a_job_that_starts_again_on_a_slow_network_commits_within_the_bound"
judge(TEST, "the test failed", "--test=sim")
