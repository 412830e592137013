"""Three seeds of the simulator whose jobs are still running when its time is up."""

from _cargo import judge

judge("three_slow_seeds_come_to_rest", "a job did not end", "--test=sim")
