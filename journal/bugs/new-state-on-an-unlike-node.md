# A submitted job with declared state mixes the variables of two nodes (open)

Reports: state on an unlike node, from the review of [a driver on an unlike node](new-driver-on-an-unlike-node.md).

**How it shows.** A submitted script with a `State` has a kernel that adds `RATE`, which is 1 on its first node and 2 on the next. The first is lost after four of six steps.
The answer is 8, and `stencil wait` exits with 0. Only the driver's log says that the kernel "has other code". Without a `State`, the answer is 6.

**Cause.** Variables count as part of a kernel's code, and a driver that skips to a restart point may have other code. So it is never refused, and never given the variables of its earlier run.

**Tried, and undone.** A driver was given those at once if its job had a restart point. The answer was then 6.
But a script that writes its result to `$SCRATCH`, a folder of each node's own, was sent to the lost node's. It failed after its job had finished, and it succeeds today.
Both jobs show the same thing: a kernel that may read any variable, and one variable that differs. The first needs the old value, and the second the new one.

**Not tried.** To give the kernels the old values and the driver the new ones. A number that the driver computes from a variable would still be the new node's.

**Test.** `testing/known_issues/log/submitted_job_mixes_two_nodes.py`, which is expected to fail.
