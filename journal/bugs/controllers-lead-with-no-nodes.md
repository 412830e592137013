# Empty controllers, or a cut-off rack, led with no node

**Found by** independent testers (models), as what was left of [two](empty-controllers-begin-a-log.md) [bugs](given-up-logs-lead-again.md).

**How it showed.** Controllers on empty folders, or on a log that had been given up, accepted requests until a node of the real log reached them. Those requests were then lost.

**Cause and fix.** They needed no node to lead, and [now they do](../confirming-with-a-witness.md).

**What remains.** A node that has never run, or one that is cut off with the rack, still lets them. That page shows why no rule can tell these from a new cluster, or from the loss of a minority.
A recovery now waits for the rack's witnesses if those are a write quorum, so the second case needs `--accept-loss` on an operator's part.

**Test.** `a_new_controller_leads_and_accepts_requests_only_while_a_node_is_up`, and `log/only_ignorant_nodes_are_up` among the known issues.
