# `job.output` failed if the nodes had an account of their own

**Who found it.** An independent tester (a model), on the operator's tools.

**How it showed.** Under umask 022, the first record failed with "Permission denied".

**Cause.** The driver made the store's workspace, and workers of another account could not write there.

**Fix.** The cluster's status gives each process's account. The driver admits the nodes' account to the workspace with a POSIX access list, and lets it pass the folders that the driver has made around that.
A default list has the workers' files follow the driver's umask.

**Not chosen.** A workspace that all may write to would let any account plant records.

**Cost.** Each output asks for the cluster's status, which takes 2 s while a controller is silent. File systems without such lists still need a common group.

**Test.** `test_results_follow_the_umask_on_nodes_of_another_account` in `python/root_tests/test_leaks.py`.
