"""A node gets SIGTERM while every controller is stopped. They return after ten seconds."""

from _cargo import judge

TEST = "a_notice_while_every_controller_is_stopped_costs_no_rollback"
judge(TEST, "the test failed", "--test=sim")
