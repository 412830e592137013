"""A machine turns three times slower, in a job whose iterations take 60 ms."""

from _cargo import judge

TEST = "a_machine_that_turns_slow_in_long_iterations_is_relieved_within_three_seconds"
judge(TEST, "the test failed", "--test=sim")
