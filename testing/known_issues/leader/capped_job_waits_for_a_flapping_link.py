"""A capped job runs on three of four machines, and the fourth's link to the leader is down most of the
time. The other three could hold every checkpoint."""

from _cargo import judge

TEST = "a_capped_job_commits_within_the_bound_while_a_holders_link_to_the_leader_flaps"
judge(TEST, "the job missed the bound", "--test=sim")
