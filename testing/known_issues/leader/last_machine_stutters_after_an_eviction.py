"""One of three machines is out for its links, and one for stuttering. The last then stutters too."""

from _cargo import judge

TEST = "a_replay_commits_within_the_bound_though_the_machine_that_an_eviction_left_stutters"
judge(TEST, "the job missed the bound", "--test=sim")
