# The wrong log led where no node of the right one was up

**Found by** an independent tester (a model), as what was left of [another bug](controllers-lead-with-no-nodes.md).

**How it showed.** The controllers booted before their disks were mounted, and only a new node was up. They accepted a submission, which was gone once the right folders were back.
So did a rack that booted again after `stencil recover`, with most of the old controllers and nodes that had not heard of the recovery.

**Cause.** Only the logs and the nodes knew which log was the cluster's. We had taken these runs to be indistinguishable from sound ones, and had overlooked the cluster's folder, which every controller reads as it starts.

**Fix.** Once its log has a commit, each controller names that log in the file `founded` there, unless the file names a better one. Blank controllers wait for `--start-afresh` if any of them has found the file.
A controller whose log it outranks does not lead.

**Cost.** To use a cluster's folder again with all data folders new takes that option, or a new `stencil init`. `stencil up` gives the option itself in that case.

**What remains.** The folder may be read-only, or each machine may have its own copy, and a rack that is cut off while it runs does not read the file again. The first two leave every byte in reach as in a sound run.
To wait for the file in the third would make each commit depend on a file server.

**Test.** `an_empty_controller_beside_a_new_node_*` and `a_log_that_was_given_up_*`, in `cli/tests/cluster/lost_commits.rs`.
