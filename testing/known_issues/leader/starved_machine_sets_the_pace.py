"""A machine loses its CPU for 30 ms in every 60, and the job has a spare."""

from _cargo import judge

TEST = "a_job_leaves_a_machine_that_loses_its_cpu_for_milliseconds_at_a_time"
judge(TEST, "the test failed", "--test=sim")
