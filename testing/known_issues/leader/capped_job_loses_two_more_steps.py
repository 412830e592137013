"""A job with a cap of 5 s has steps that are quick at first, and then take 4 s. Two were granted before
the first proved long, so no checkpoint lies between them, and a worker is killed 3 s into the second."""

from _cargo import judge

TEST = "a_failure_undoes_no_more_than_the_cap_after_steps_slow_down"
judge(TEST, "the job passed its cap", "--test=sim")
