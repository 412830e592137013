"""In the simulator, one of a capped job's three disks takes writes and fails reads."""

from _cargo import judge

TEST = "an_unreadable_third_disk_holds_a_capped_job_for_under_a_minute"
judge(TEST, "the test failed", "--test=sim")
