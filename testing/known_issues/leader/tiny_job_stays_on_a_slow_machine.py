"""A job of one partition is on a machine that is four times slower than its empty one."""

from _cargo import judge

TEST = "a_job_with_one_partition_leaves_a_slow_machine_for_an_empty_one"
judge(TEST, "the balancer did not relieve a busy worker", "--test=sim")
