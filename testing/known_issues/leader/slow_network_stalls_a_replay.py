"""One machine of five gets a delay of 240 ms just after a rollback."""

from _cargo import judge

TEST = "a_replay_beside_a_slow_network_commits_within_the_bound"
judge(TEST, "the job missed the bound", "--test=sim")
