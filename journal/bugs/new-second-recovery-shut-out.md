# The logs of a first recovery could shut out a second

Reports: suspected from reading [the fix for two recoveries](new-second-recovery-undone.md), and then reproduced.

**How it showed.** A witness had recorded the second recovery's election, but none of its commits. The controllers were started on the first recovery's folders, and the other witnesses kept them from leading.
When the right folders were put back, that witness objected to them.

**Cause.** It recorded the old logs' vote, and any change made a record the newest. So it took the first recovery for the later one.

**Fix.** A record moves to the end only when it gains a commit. Logs that any witness objects to get no further than their vote.

**Cost.** None. If every witness that knows better is away, the old logs can lead and commit. Each history then lacks commits of the other, so the cluster rightly waits for the operator to recover from one, as the guide says of old copies.

**Test.** `the_votes_of_a_first_recoverys_logs_*`, in `consensus/src/tests/old_majorities.rs`. It edits the witness's file, since the moment between an election and its first commit is too short to hit.
