# A link cut a long replay short again and again

Found in the review of the fix for [leader 18](leader-18-machine-returns-during-the-replay.md).

**How it showed.** A link worked for 150 s at a time, and a job with no checkpoint had five minutes to replay. Its machine returned each time, until its probation had grown longer than that.

**Cause.** Two minutes of health always ended a machine's wait for a replay. So did a third rollback in a row, which was taken for a lack of memory.

**Fix.** If a job last rolled back because a link broke during a replay, neither ends the wait. The machine still returns if a job cannot go on without it, or a queued one would get it.
At first only the leader knew why the job had rolled back, so each failover could cost one more rollback (*rest of leader 18*). That is now read from the job's events, which are in the log.
A review found that this at first looked only for the machine's quarantine, which just one of two jobs on the link records. The other's replay was cut again.

**Cost.** That replay runs without the machine to its end.
The first interruption was [narrowed later](leader-18-long-replay.md).

**Test.** `a_link_that_has_cut_a_replay_short_does_not_do_so_again`, `*_under_a_new_leader` and `*_beside_another_job`, in `sim/tests/sim/stragglers.rs`.
