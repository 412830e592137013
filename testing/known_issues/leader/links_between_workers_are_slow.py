"""One of five machines gets a delay of 240 ms, to other workers only, while their job repeats lost work."""

from _cargo import judge

TEST = "a_replay_commits_within_the_bound_though_links_between_workers_are_slow"
judge(TEST, "the job missed the bound", "--test=sim")
