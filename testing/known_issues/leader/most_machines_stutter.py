"""Two of three machines stutter, so that seems typical, and the job stays on them."""

from _cargo import judge

TEST = "a_replay_commits_within_the_bound_though_most_machines_stutter"
judge(TEST, "the job missed the bound", "--test=sim")
