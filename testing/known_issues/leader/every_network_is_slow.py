"""Both machines get a delay of 240 ms while their job repeats lost work."""

from _cargo import judge

TEST = "a_replay_commits_within_the_bound_though_every_network_is_slow"
judge(TEST, "the job missed the bound", "--test=sim")
