"""A replay runs on two of three machines, and one stutters badly. It is given the third, whose link has
worked for a while, and the link then breaks again."""

from _cargo import judge

TEST = "a_replay_leaves_a_machine_that_stutters_without_taking_back_one_whose_link_broke"
judge(TEST, "a link cut a replay short", "--test=sim")
