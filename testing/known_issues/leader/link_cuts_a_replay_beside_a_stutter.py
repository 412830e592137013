"""A replay runs on a machine that stutters, but would be slower without it. It is given a machine whose
link has worked for a while, and the link then breaks again."""

from _cargo import judge

TEST = "a_link_that_seldom_fails_cuts_no_replay_short_beside_a_mild_stutter"
judge(TEST, "a link cut a replay short", "--test=sim")
