# A recovery asked no node if its log listed no witness

**Found by** an independent tester (a model), on [the rule that a node must record each commit](../confirming-with-a-witness.md).

**Cause and fix.** A backup from before the first node was recovered with no node up, and a later submission was lost silently. No listed witness was silent, so nothing was awaited. Now one node must answer in any case.

**Test.** `a_recovery_from_a_log_that_lists_no_witness_still_asks_a_node`, in `cli/tests/cluster/lost_commits.rs`.
