"""A job has twelve iterations of 160 s, since two of its three machines are four times slower."""

from _cargo import judge

TEST = "a_job_of_twelve_long_iterations_is_relieved_of_its_slow_machines_in_time"
judge(TEST, "the test failed", "--test=sim")
