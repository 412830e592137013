"""An edit that adds one partition copies the set of all partitions while a planner shares it."""

from _cargo import judge

judge("an_edit_costs_the_same_in_any_job_while_a_planner_runs", "an edit's cost grew with the job")
