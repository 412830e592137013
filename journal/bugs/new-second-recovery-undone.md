# The logs of a first recovery could undo a second

Reports: found in the review of [the fix for logs that a recovery gave up](new-old-logs-lead-after-a-recovery.md).

**How it showed.** A cluster was recovered twice from logs of one group, as the guide advises when lost folders turn up. Two controllers that came back on the first recovery's folders then led, and undid the second's commits.

**Cause.** A group's id names only the group that it came from, so neither recovery shut out the other.

**Fix.** A witness keeps its records in the order of their last change ([now, of their last commit](new-second-recovery-shut-out.md)). A recovery that has committed there gives up every group before it.
A controller is told to move its log away only once the other group has a leader.

**Cost.** A controller on the folder of an earlier cluster waits, and does not exit, while the present one has no leader. Only witnesses that have recorded both recoveries, and the group that the second came from, know their order.

**Test.** `a_second_recovery_from_the_same_cluster_gives_up_the_first`, in `consensus/src/tests/old_majorities.rs`.
