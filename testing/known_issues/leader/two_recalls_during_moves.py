"""A worker that has just joined stops at a block, and another then stops at an earlier one."""

from _cargo import judge

TEST = "a_job_goes_on_if_a_worker_stops_before_a_block_that_was_recalled"
judge(TEST, "the test failed", "--test=sim")
