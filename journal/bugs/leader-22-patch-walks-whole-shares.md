# A patch cost in proportion to the shares that it touched

Reports: leader 22.

**How it showed.** Moving two partitions took 109 ms of CPU when each of four workers held 60,000, and under 0.5 ms when each held 600.

**Cause.** Every partition of a worker walked over the patch's steps. To choose so many partitions to move, the leader scored whole shares.

**Fix.** Only the partitions that a patch amends or brings take its steps. The others skip it, as those of untouched workers always did.
The leader scores 512 partitions at each end of a share, and as many more as are to move. The move now takes 0.8 ms, and 0.3 ms in the small job.

**Cost.** A worker lists each arriving partition once more. A move of a given number may choose worse partitions from a share of over 1,024. The balancer does not use it.

**Test.** `a_patch_wakes_only_the_partitions_that_it_concerns`, in `worker/src/engine/run/moves.rs`. Only `stencil bench patch` shows the leader's part.
