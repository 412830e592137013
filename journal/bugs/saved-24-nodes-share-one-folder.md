# Three nodes on one folder counted as three copies

Reports: saved 24.

**How it showed.** Three nodes were given one `--data` folder, on a file system whose locks do not span machines. A checkpoint was saved "on 3
machines" with one file for each pack.

**Cause.** The folder's lock was the only guard.

**Fix.** A starting node leaves a mark in its store's folder, which names its machine and this run, and then lists the other marks for its `Hello`.
Of two nodes in one folder, the later has seen the other's mark, so the leader refuses the second to connect and says why. One id for each folder
would miss nodes that all make one at the same moment, and would refuse machines that were cloned from one image.

**Cost.** `Hello` has a new field, and each store one more empty file. A copy of a running node's folder is refused until that node starts again.

**Test.** `nodes_that_share_a_folder_*`, in `controller/src/tests/confirmation.rs`.
