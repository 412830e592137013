"""A task sticks just after a rollback, in a job whose other kernel once took 40 s."""

from _cargo import judge

TEST = "a_task_that_sticks_after_a_rollback_keeps_the_bound_though_a_set_up_was_slow"
judge(TEST, "the task was not restarted", "--test=sim")
