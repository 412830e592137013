"""A job has repeated its lost work, and its driver waits for each block of an iteration of ten minutes.
It is given a machine whose link has worked for a while, and the link then breaks again."""

from _cargo import judge

TEST = "a_link_that_seldom_fails_cuts_no_iteration_short_whose_end_is_not_in_sight"
judge(TEST, "a link cut an iteration short", "--test=sim")
