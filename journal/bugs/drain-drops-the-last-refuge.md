# A drain called the only holder of the last checkpoint safe to remove

**Found by** an independent tester (a model), on zones, durable nodes and restored logs.

**How it showed.** After a preemption only the durable machine's older checkpoint was left. `stencil drain` moved nothing, and called that machine safe to remove.

**Cause.** A refuge's packs wanted no copies elsewhere, even when no newer checkpoint was in reach.

**Fix.** While a job's saved checkpoint is out of reach, a drain moves its refuges like any other packs, and none of their copies is deleted.

**Test.** `each_loss_has_its_own_older_checkpoint_and_a_drain_moves_the_last`, in `crates/cli/tests/cluster/refuge.rs`.
