# A controller that was resumed from a snapshot of its memory could lose commits

**Found by** a review of the design (a model). It has not been shown on real processes, since no virtual machine was at hand.

**Cause.** Only a restart makes a controller doubt its log. By reading, one that has forgotten without restarting does two kinds of harm.

- It votes for a log that lacks a commit. Witnesses objected only to the lack of an entry that they knew to be committed, and they hear that up to 100 ms after the client.
- If it led, it writes other commands at positions that it has used already. Raft takes those for the same entries, so its state differs from the others' for good.

**Fix.** A witness's mark, which is synced before anyone is told, now stops a candidate whose log ends below it. A quorum held that entry, so no sound election is affected.
And a controller that sees an entry of its own run which it has never held sets its log aside, and copies the leader's.

**Second fix.** That missed a leader that wrote as many entries as it had forgotten before it heard from anyone. Each message that appends now carries a fingerprint of the entry that it follows,
and the follower also compares the entries that it holds already. It refuses the message if they differ, and whichever of the two wrote that entry in its present run sets its log aside.
It costs nine bytes, and a hash of at most 1 KiB at each end. If the resumed controller has restarted since, neither knows that it is wrong, and the two only refuse each other.

**What remains.** The comparison needs a member that holds the forgotten entries. If the only one is away, the resumed leader can commit others with the member that lagged. The witnesses know
only the positions, which agree. To give them fingerprints would change their files and the snapshots of the log, and was not built.

**Test.** The last four in `consensus/src/tests/lost_commits.rs`, of which the last shows what remains. They stand in for the snapshot with a voter that skips its admission, and with entries that are sent in the leader's name.
