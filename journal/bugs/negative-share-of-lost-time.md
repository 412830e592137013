# A benchmark's account had a negative share for longer tasks

**Found by** a model, in three runs for [the final figures](../final-figures.md).

**How it showed.** The share was between -0.3% and -0.8%, although a task spins for at least its declared time.

**Cause.** While a checkpoint is saved, the leader blames on it any task time beyond that of calm windows, and it gives a replay its share by counting blocks. Both are estimates, and can take time that tasks really declared.
The benchmark then subtracted all the declared time from what was left. This is from reading the code: the three runs kept no windows, so it is not known that nothing else had a part.

**Fix.** The benchmark knows the declared time, and takes any shortfall back from those two estimates. The shares still add up to one. A shortfall beyond them would still show.

**Test.** `declared_time_that_the_account_has_blamed_on_a_checkpoint_is_not_lost`, in `bench/workloads/src/lost_time.rs`.
