"""Tasks take twelve times as long away from their first workers, and the job lasts a minute."""

from _cargo import judge

TEST = "r3_a_short_job_loses_under_2_percent_to_moves_that_slow_their_tasks"
judge(TEST, "the test failed", "--test=balancer")
