"""A job's only machine runs for a tenth of the time, and another job holds the sound one."""

from _cargo import judge

TEST = "a_job_whose_only_available_machine_stutters_commits_within_the_bound"
judge(TEST, "the job missed the bound", "--test=sim")
