# Replacing a lone controller founded a second cluster

Reports: log 16.

**How it showed.** The guide's steps made the successor of a lone controller found an empty cluster with the same keys. `replace-controller` then said for ever that it was still copying the log.

**Cause.** A blank controller whose list names only itself cannot tell that there is a cluster. Behind that lay a second bug: a follower that became the lone voter never had its entries recorded, and so never led.

**Fix.** The guide starts a successor with `--join`, which never founds a cluster. `replace-controller` refuses one that has a cluster of its own, and names that option. A member now notices when it becomes the lone voter.

**Cost.** One option. The old controller cannot name its successor, so nodes and drivers must be given the new address.

**Test.** `a_lone_member_is_replaced_by_one_that_joins_and_not_by_another_cluster`, in `consensus/src/tests/disks.rs`.
