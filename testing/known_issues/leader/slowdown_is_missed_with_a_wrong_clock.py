"""Blocks slow down just before a failover, and the new leader's clock is behind, so it misses their time."""

from _cargo import judge

judge(
    "a_slowdown_counts_though_the_next_leader_cannot_see_that_its_clock_is_behind",
    "the job passed its cap",
)
