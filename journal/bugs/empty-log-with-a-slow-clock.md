# A log that was begun by mistake, with a slow clock, took the cluster over

**Found by** an independent tester (a model), on the core.

**How it showed.** Controllers booted on empty folders with no node up, and with clocks a day behind. The nodes then followed that log, and the right folders no longer led.

**Cause.** Of two logs that were begun unattended, nodes [prefer the older](mistaken-log-stops-the-right-one.md), by the founders' clocks.

**Fix.** No log is begun unattended until a node is up. So that choice arises only if the first node to come has never run.

**Test.** `a_new_controller_leads_and_accepts_requests_only_while_a_node_is_up`. The tester's script waits for the empty log to lead, so it can no longer set up.
