# A join to a job of many unlinked partitions stalled the cluster

Reports: leader 2.

**How it showed.** With 80,000 partitions no patch was made in 260 s, leadership kept passing on, and another job stood still.

**Cause.** Where no link leads on, a new rank takes the loosest of a giver's first 32 partitions that have not moved. Each search began at the start of the share, in the leader's turn.

**Fix.** The plan keeps each giver's 32 candidates, and its place in the share. A cursor alone would not do, since one early partition that stays would hold it back.

**Cost.** None. Plans were the same as the old code's on 5,000 random jobs.

**Test.** `a_rank_joins_a_job_of_very_many_unlinked_partitions`, which the old code does not finish.
Waking a suspended job on more workers makes the same plan. With 60,000 partitions, from one worker to two, that took each controller 38 s of CPU in a debug build, and now takes under 1 s.
