# One node of a log that was begun by mistake stopped the right log

Found by an independent tester (a model), on the fix for empty controllers.

**How it showed.** Controllers started once on empty folders, while only a new node was up. With the right folders back, no controller led, on the word of that node alone.

**Cause.** Both logs had been founded unattended, and a node objected to every other log of the same standing.

**Fix.** An unattended log records when it was begun, and a node yields to an older one. The later one exists only because no node of the older was up.

**Cost.** If the mistaken log's founder had a clock from before the cluster began, the nodes take that log for the right one. Nothing is deleted, and `stencil recover` on the right folders settles it.

**Test.** `a_node_that_knows_only_a_log_begun_by_mistake_does_not_stop_the_right_one` in `crates/consensus`.
