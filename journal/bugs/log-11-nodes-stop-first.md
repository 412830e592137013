# A majority did not come back if the nodes had stopped before the controllers

Reports: log 11, its first case.

**How it showed.** The nodes lost power 8 s before the controllers. All nodes and two controllers returned, and waited for an operator.

**Cause.** The leader dropped silent witnesses until the list was empty. With no witnesses, a restarted controller needs all the others.

**Fix.** Silent witnesses are dropped only while some node still answers, or [after five minutes](new-departed-witnesses-stay-listed.md).

**Cost.** If a controller fails within five minutes of the last node, the other two commit nothing until those nodes or that controller return, or they are given `--trust-disk`.
What is committed while every node is down [is not safe](../witnesses.md#while-the-nodes-are-away) against a restore of two controllers. Before, it was if their copies were younger than the nodes' outage.

**Test.** `a_majority_comes_back_although_the_nodes_stopped_before_the_members`.
