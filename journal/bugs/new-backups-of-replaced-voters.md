# No controller led after most were restored from before they were replaced (narrowed)

Reports: *backups of replaced voters*, from [the seventeenth audit](../audits.md#the-seventeenth-audit). Commit c052d20 has the same rule, by reading.

**How it showed.** Two controllers of three joined again on empty folders, half a minute apart. Then both were restored from earlier backups. All three were up and the third log was whole, but none led in the six minutes that were left.
That breaks promises 44, 45 and 47, and 54 too: `status` said only that the two waited to copy the log from a leader.

**Cause.** A controller that joins on an empty folder gets a new identity, and replaces its old one as a voter. The backups brought back the old ones, so only one voter of three still existed, as after the loss of two disks.
`has_lost_quorum` counts only blank controllers, so nobody asked for `stencil recover`. By hand, that command did end the wait, and the job went on.

**Fix.** A restarted controller becomes the voter at its address again, if other identities answer for half of the voters in the newest log (`vacant_seat` in `rejoin/admission.rs`).
It is then that voter on an old disk, and is admitted as one. [The witnesses allow for any number of those](../witnesses.md#a-majority-on-old-disks). It first spends its vote in its last term, in which that voter may have voted otherwise.

Here most disks are known to be old, so the witnesses are held to more than at a usual restart. A read quorum must know of nothing beyond the newest log, and neither time nor `--trust-disk` stands in for it.
A witness whose mark is from before the last change of members does not count, since it may have been restored too. Nor may a surviving voter be excused. With no witnesses listed, every voter had every commit.
Otherwise `status` names the nodes to start, and `stencil recover`. If the quorum is lost in the moment between a restored controller's admission and its joining, `status` asks for its restart. No test reaches that.

**Cost.** None to speed, and no format changes.

**What remains cannot be fixed** (*rest of backups of replaced voters*). Let A, B and C be machines with a controller and a node each, and let the controllers on A and B have joined anew. Cut C off.
In one history A and B commit x, and a client is told. In the other they commit nothing. Then both machines are restored from before they joined, or their controllers are and their nodes stay away.
All that is up is the same in both. Promise 44 says to go on in the second, and promise 32 forbids that in the first. Two empty disks still need `stencil recover`, as before.

**Test.** `copies_from_before_most_voters_were_replaced_*` and `copies_of_replaced_voters_wait_*` in `consensus/src/tests/old_majorities.rs`. In the model check, `nor_do_replaced_voters_*` gives old disks another identity and any vote, lets them take seats, and brings the voters' own disks back.
It found no violation. Nor did it when the vote was not spent, so that rule rests on the argument alone. It does not model the replacement itself.
What remains is `log/two_backups_of_replaced_voters.py` among the known issues, whose control is the first case.
