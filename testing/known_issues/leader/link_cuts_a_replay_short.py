"""A job has rolled back three times in a row, so it may lack memory. It is given a machine whose link
has worked for a while, and the link then breaks again."""

from _cargo import judge

TEST = "a_link_that_seldom_fails_cuts_no_replay_short_after_kills"
judge(TEST, "a link cut a replay short", "--test=sim")
