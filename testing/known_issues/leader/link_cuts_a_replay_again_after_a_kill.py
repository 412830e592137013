"""A link has cut a replay short, and a worker is then killed. The job may lack memory, so it is given
the link's machine once more, and the link breaks again."""

from _cargo import judge

TEST = "a_link_that_has_cut_a_replay_short_cuts_no_other_after_one_more_kill"
judge(TEST, "a link cut a replay short twice", "--test=sim")
