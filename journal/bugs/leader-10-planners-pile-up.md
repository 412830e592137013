# The balancer's planners were quadratic, and piled up

Reports: leader 10.

**How it showed.** With 80,000 partitions on two workers, the leader used 245 s of CPU in about 140 s, and made no patch.

**Cause.** Each move scored all of the giver's partitions, and passed over them again to remove one and to find the neighbouring ranks. A plan that took over 10 s was dropped, but its thread ran on, and the next sample started another.

**Fix.** A job's balancer takes no sample while its last planner lives, even after a rollback. `Shares` indexes each rank's partitions by what they offer to each neighbour.
A heap cannot give exactly the old choices, since every score changes with the giver's load. So whole shares are still scored until a plan has made 8 million scorings, and later moves come from a shortlist of at most 64.

**Cost.** The index takes a few hundred bytes for each partition while a plan is made. Below the limit plans are as before: those of 5,000 random jobs were identical. It takes shares of some thousands to pass it.
With the shortlist used from the first move, 171 of 200 plans for 4,900 partitions were identical, and none was predicted to be over 0.2% slower. One cut 112 link ends in place of 82.
A plan that takes over 10 s is still dropped.

**Tests.** `no_planner_starts_until_the_last_has_ended`, and `very_large_shares_are_evened_out_and_stay_compact`, which the old code does not finish.
