# A controller that was resumed from a snapshot of its memory could lose commits

**Found by** a review of the design (a model). It has not been shown on real processes, since no virtual machine was at hand.

**Cause.** Only a restart makes a controller doubt its log. By reading, one that has forgotten without restarting does two kinds of harm.

- It votes for a log that lacks a commit. Witnesses objected only to the lack of an entry that they knew to be committed, and they hear that up to 100 ms after the client.
- If it led, it writes other commands at positions that it has used already. Raft takes those for the same entries, so its state differs from the others' for good.

**Fix.** A witness's mark, which is synced before anyone is told, now stops a candidate whose log ends below it. A quorum held that entry, so no sound election is affected.
And a controller that sees an entry of its own run which it has never held sets its log aside, and copies the leader's.

**What remains.** A resumed leader that writes as many entries as it has forgotten, before it hears from anyone, is not noticed. Only a comparison of the entries' contents would show that, and none was built.

**Test.** The last two in `consensus/src/tests/lost_commits.rs`. They stand in for the snapshot with a voter that skips its admission, and with a history that has one more entry.
