"""One of five machines gets a delay of 240 ms, so that an iteration takes over 12 s."""

from _cargo import judge

TEST = "a_machine_with_a_slow_network_costs_no_rollback_though_iterations_are_long"
judge(TEST, "a slow network cost a rollback", "--test=sim")
