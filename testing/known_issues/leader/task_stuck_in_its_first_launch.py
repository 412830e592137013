"""One task of a kernel's first launch sticks, while the others take 100 ms."""

from _cargo import judge

TEST = "a_task_that_sticks_in_its_first_launch_keeps_the_bound"
judge(TEST, "the task was not restarted", "--test=sim")
