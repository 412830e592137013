# No controller leads after most are restored from before they were replaced (open)

Reports: *backups of replaced voters*, from [the seventeenth audit](../audits.md#the-seventeenth-audit). Commit c052d20 has the same rule, by reading.

**How it showed.** Two controllers of three joined again on empty folders, half a minute apart. Then both were restored from earlier backups. All three were up and the third log was whole, but none led in the six minutes that were left.
That breaks promises 44, 45 and 47, and 54 too: `status` said only that the two waited to copy the log from a leader.

**Cause.** A controller that joins on an empty folder gets a new identity, and replaces its old one as a voter. The backups brought back the old ones, so only one voter of three still existed, as after the loss of two disks.
`has_lost_quorum` counts only blank controllers, so nobody asked for `stencil recover`. By hand, that command did end the wait, and the job went on.

**Fix.** Only that of promise 54: `status` now names the remedies (`has_lost_voters` in `rejoin/admission.rs`). That costs nothing, and changes no format. The wait remains.

**What was tried.** A restored controller took the identity of the voter at its address, once a read quorum of witnesses knew of nothing beyond the newest log. A witness did not count if its mark was from before the last change of members.
That ended the wait with three controllers and with five, and the model check found no violation. It was undone, since real members then lost an applied commit in two cases, with no word to anyone. Both wait without it, and keep the commit if the newest folders are put back.

- With no witnesses listed, two voters commit without the third, and nothing else records it. To wait in that case would have been easy.
- Let C lead, and cut it off. A and B commit x, and then both machines are restored, with their witnesses. Every query that C sends carries the highest mark of its run, so it renews the two witnesses as soon as they connect. They then look intact.

In the second case all that is up is as if A and B had committed nothing, and only their controllers had been restored. Promise 44 says to go on there, and promise 32 forbids it here.
Copies that still have the voters' identities do go on in both, which is [a stated limit](../../docs/promises.md#4-a-request-is-accepted-refused-or-unknown). But to extend it would turn a wait that has a remedy into a silent loss.
A mark that cannot be renewed was not tried. It needs a new format, and a witness whose copy is from just before x would still look intact.

**Test.** `copies_from_before_most_voters_were_replaced_*` in `consensus/src/tests/old_majorities.rs` has the second case and the remark. The wait is `testing/known_issues/log/two_backups_of_replaced_voters.py`. None led in three runs of three, and its control held in two of two.
