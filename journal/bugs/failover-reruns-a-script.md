# A failover ran a script again that had succeeded

**Found by** an independent tester (a model), on the core.

**How it showed.** The leader died just before a submitted script exited with 0. The script was run again and refused, and `stencil wait` reported a failure.

**Cause.** The node told of the exit once, to the dead leader.

**Fix.** It tells each new leader of its last 64 successes. That counts only for a job whose work is done and whose script is still thought to run there, so old news does no harm.
A script whose failure is lost in that way is still run again.

**Test.** `a_script_whose_success_a_dead_leader_missed_is_not_run_again`, and `the_next_leader_hears_of_a_drivers_success_too`.
