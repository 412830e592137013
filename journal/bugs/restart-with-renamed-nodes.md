# A cluster whose nodes had all been renamed waited for an operator

**Found by** an independent tester (a model), on [the rule that a node must record each commit](../confirming-with-a-witness.md).

**Cause and fix.** A renamed node is a new witness, so restarted controllers found none of theirs. The one witness that they insist on may now have any name, if it has a listed file. Quorums still go by the name too.

**Test.** `a_driver_waits_for_a_node_and_a_restart_makes_do_with_a_renamed_witness`, in `cli/tests/cluster/lost_commits.rs`.
