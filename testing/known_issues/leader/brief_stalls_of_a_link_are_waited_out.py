"""A machine's links stall for one second in six, and the job has a spare."""

from _cargo import judge

TEST = "a_job_does_not_wait_out_the_brief_stalls_of_a_link"
judge(TEST, "the test failed", "--test=sim")
