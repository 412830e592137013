# A script died if no node was up when it opened its next job

**Found by** an independent tester (a model), on [the rule that a node must record each commit](../confirming-with-a-witness.md).

**Cause and fix.** To open a job is a request, which was refused after 10 s. The driver now waits for as long as the leader gives that reason, and says so once.

**Test.** `a_driver_waits_for_a_node_and_a_restart_makes_do_with_a_renamed_witness`, in `cli/tests/cluster/lost_commits.rs`.
