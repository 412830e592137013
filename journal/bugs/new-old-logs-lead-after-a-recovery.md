# The logs that a recovery had given up could lead again

Reports: suspected in the review of [log 13](log-13-nodes-refuse-a-lower-term.md), and then reproduced.

**How it showed.** After `stencil recover`, two controllers were started on their old folders. They elected a leader, which undid all that the recovered cluster had accepted.
Nodes follow such a leader, and it deletes a job's later packs once it begins a checkpoint or the job ends. The one controller with the recovered log stopped, and told the operator to move that log away.

**Cause.** A recovered cluster has a new group id, and witnesses kept the records of the two groups apart. By the old group's record, its logs were up to date.

**Fix.** A recovered group's id names the group that it came from. A witness that has recorded the new one shows that record to the old one, whose controllers then wait like any on old copies, and name the remedies.
The recovered log is never called the earlier one.

**Cost.** To go back to the logs that were given up, recover from one of them. [A later fix](new-second-recovery-undone.md) shuts out other groups too.

**Test.** `the_logs_that_a_recovery_gave_up_do_not_lead_again`, in `consensus/src/tests/old_majorities.rs`.
