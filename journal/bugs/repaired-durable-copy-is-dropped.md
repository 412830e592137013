# A durable machine lost the copy that a repair had given it

**Found by** an independent tester (a model), on zones, durable nodes and restored logs.

**How it showed.** It joined after a checkpoint, and `status` said that the cluster survived a preemption. It was then stopped for one checkpoint, and its packs were deleted on its return.

**Cause.** The log heard that a repair had made a checkpoint safer only if the job had a refuge. So the next checkpoint seemed no less safe than that one.

**Fix.** The leader logs every such gain. It looks only while some logged risk could be avoided.

**Test.** `a_durable_machine_keeps_what_a_repair_gave_it`, in `crates/cli/tests/cluster/refuge.rs`.
