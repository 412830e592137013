# The Slurm script could delete the stores without having asked what they held

Reports: none; it was found by reading.

**How it showed.** If the driver had exited with 0 and no controller led, `export_work` reported that no work was left. The stores were then removed, with the checkpoint of any job that was unfinished.

**Cause.** In a function that a trap calls, a bare `return` gives the code that set off the trap, and not that of the command before it.

**Fix.** It returns 1 there.

**Test.** `test_the_slurm_script_keeps_the_stores_without_a_leader_although_the_driver_succeeded`.
