# No controller leads after most are restored from before they were replaced (open)

Reports: *backups of replaced voters*, from [the seventeenth audit](../audits.md#the-seventeenth-audit). Commit c052d20 has the same rule, by reading.

**How it showed.** Two controllers of three joined again on empty folders, half a minute apart. Then both were restored from earlier backups. All three were up and the third log was whole, but none led in the six minutes that were left.
That breaks promises 44, 45 and 47, and 54 too: `status` said only that the two waited to copy the log from a leader.

**Cause.** A controller that joins on an empty folder gets a new identity, and replaces its old one as a voter. The backups brought back the old ones, so only one voter of three still existed, as after the loss of two disks.
`has_lost_quorum` counts only blank controllers, so nobody asks for `stencil recover`. By hand, that command did end the wait, and the job went on.

**Fix.** None was tried, for lack of time.

**Test.** `testing/known_issues/log/two_backups_of_replaced_voters.py`. None led in three runs of three, and its control held in two of two.
