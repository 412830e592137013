# Nodes that had left for good kept a majority of controllers from committing

Reports: the review of [log 11](log-11-nodes-stop-first.md), whose fix caused it.

**How it showed.** All nodes were given back, and at any later time one of three controllers stopped. The other two refused every request, and new
nodes did not help. Before the fix they had gone on.

**Cause.** The last witnesses stayed listed for ever, and a commit that leaves a controller out needs them. So does the commit that replaces them.

**Fix.** The list is emptied once they have all been silent for a hundred failure timeouts.

**What remains.** A controller that is lost within those five minutes makes the others wait, and after them a restart needs every controller (*last nodes*).
[One of the two waits is unavoidable](../witnesses.md#what-must-wait) at any moment.

**Test.** `a_majority_goes_on_without_nodes_that_left_long_ago`, in `consensus/src/tests/old_majorities.rs`.
