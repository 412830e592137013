# `recover` and `--trust-disk` lost commits of which the nodes knew

**Found by** a review of the promises (a model). The manual had a warning.

**How it showed.** A request was accepted while one controller was down. After a recovery from that one, or `--trust-disk` on it and a backup, the cluster led without the request, and nothing said so.

**Cause.** A recovery began a new group of logs, which voids the witnesses' records, without reading them. A trusted controller did not give the nodes time to connect, and led with none.

**Fix.** The survivor reads every node's record first. It waits if one knows more, or if the silent witnesses could have recorded a commit by themselves. Only `--accept-loss` overrules that.
A trusted controller gives the nodes 1.5 s, and [leads only once one has recorded its log](../confirming-with-a-witness.md).

**Cost.** A recovery from a log that lags, or in favour of one that was given up, needs the option. So do the testers' scripts that set up such a recovery.

**Test.** `a_trusted_old_folder_*` and `a_recovery_loses_no_commit_*` in `cli/tests/cluster/lost_commits.rs`.
