# A slow network cost a rollback

Report: a review of [the eviction for a slow network](simulator-slow-network-stays-in.md) (*slow network rollback*). It is narrowed, and still open.

**How it showed.** A machine got a delay of 240 ms, and was quarantined. Its job rolled back 42 s later, although it was committing every 3 s, and a slow link is promised to cost no rollback.

**Cause.** The delay counted as a stutter, so both limits on the wait for a stuttering machine applied: the cost of a rollback, and 12 s with no commit.

**Fix.** The delay no longer counts towards the first, except in a replay, whose commits end no stall. A job that keeps committing new iterations now waits for the machine to hand over.

**Cost.** It first finishes its grants at the network's pace. In that scenario the machine is gone after 164 s, where the rollback took 65 s.
The quicker its iterations were, the longer that is: with tasks of 50 µs it took over five minutes, where the rollback took under 90 s.

**Tried, and failed.** The second limit was lifted too, and then only lengthened, on the four seeds that the eviction had mended.

| Limit with no commit | Seeds that roll back | Seeds that miss the bound of promise 9 |
|---|---|---|
| 12 s, as now | All four | None |
| 20 s | Three | 173986619 |
| 30 s | Two | 173986619 |
| None | None | 77996476, which commits nothing for 115 s, of which 70 s count |

Grants [cannot be recalled](../lost-work-cap.md#slow-start), so where one iteration takes over a minute at that pace, only a rollback keeps the bound. The stall is the worse bug: it has no limit,
whereas the rollback changes no answer and loses only unsaved work. So the 12 s stay. That is a poor bargain for a long job on two machines, which has saved nothing, and for a delay that would soon have ended.

**In a replay.** The first limit shortens the stall of one scenario from 150 s to 84 s, as it did before this change. That missed the bound of promise 9, and [has been fixed since](slow-network-in-a-replay.md).

**Test.** `a_machine_with_a_slow_network_costs_no_rollback_while_its_job_commits`, and `a_replay_gives_up_on_a_machine_with_a_slow_network`. What remains is `leader/slow_network_costs_a_rollback` among the known issues.
