"""A machine whose link has worked for two minutes joins a replay, and the link then breaks again."""

from _cargo import judge

judge("a_link_that_seldom_fails_cuts_no_replay_short", "a link cut a replay short", "--test=sim")
