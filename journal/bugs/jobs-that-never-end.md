# Three seeds of the simulator never finish their jobs (open)

**Found by** [a sweep of new seeds](../last-sweeps.md), which has their causes as they were then.

All three still fail. No fix has been tried since.

**Test.** `leader/three_seeds_never_come_to_rest` among the known issues.
