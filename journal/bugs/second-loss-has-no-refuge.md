# After a zone had gone, the durable machine's last checkpoint was deleted

**Found by** an independent tester (a model), on zones, durable nodes and restored logs.

**How it showed.** A job lost its second zone for good. Later its durable machine was away for half a minute, and the preemptible ones were lost. The durable machine came back, its packs were deleted, and all saved work was gone.

**Cause.** A job had one refuge at most. The one from the zone's loss could never be let go, so none was kept from a preemption.

**Fix.** A job has a refuge for each loss. `status` and `export --older` take the newest that is in reach.

**Test.** `each_loss_has_its_own_older_checkpoint_and_a_drain_moves_the_last`, in `crates/cli/tests/cluster/refuge.rs`.
