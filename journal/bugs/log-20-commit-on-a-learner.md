# A commit that only a joining controller held was undone

Reports: the learner's case of log 20. It came with [the fix for *learner ahead*](new-learner-ahead.md).

**How it showed.** The voters committed a request that no witness recorded, and came back on disks from before it. A learner had the entry, but not the news of its commit. The voters went on without it.

**Cause.** They could not tell it from an entry that a dying leader had sent and never written, for which they must not wait.

**Fix.** To keep the entry is right in both cases. So a restarted voter copies the entries that only a learner has, before it takes part (`consensus/src/member/tail.rs`).
That is safe, since to Raft it is a late message from their leader: the log stays a prefix of that leader's, its last id rises, and nothing is acknowledged.
A voter that lacks an entry which the learner knows to be committed does not copy, and waits as before. Nobody copies a log that lacks a known commit.

**Cost.** One more request and sync at such a restart. The formats of messages and of the log change. A learner that is down then, or whose address no restarted voter knows, is not asked.

**Test.** `voters_copy_a_commit_that_a_learner_takes_for_a_proposal`. In the model check, `a_commit_that_only_a_learner_holds_is_not_undone` and the flaw `LearnersAreNotCopiedFrom`.
