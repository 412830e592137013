# The only durable node was left out because it was slow or had restarted

Found by an independent tester (a model), on checkpoints and their copies.

**How it showed.** The node was away for 0.3 s during a save, or synced 5 s later than the others. The checkpoint was called saved without it, and its copy of the one before was deleted. A preemption then took all saved work.

**Cause.** Lateness and failure set the same mark, and a marked or absent machine no longer counted, so the loss of all the others seemed unavoidable. A repair that failed through its source, or because its pack had just been deleted, set that mark too.

**Fix.** The mark only orders the candidates. A machine that alone is spared by some loss is awaited, and stays in new copysets, until there is evidence that it takes no copies. A new leader also saves nothing during its first failure timeout until it has heard from every holder of the saved checkpoint.

If a checkpoint is saved without that machine after all, the one before becomes the job's *refuge*. Its packs stay on the machines that the loss would spare, until a newer checkpoint has such copies. Recovery never uses it, but `stencil export --older` does.

**Cost.** Saves go at the pace of a lone durable disk. Its loss, or that of a second zone, delays a save by up to 30 s, and a job with a cap is held back meanwhile.

**Test.** `crates/checkpoint/tests/checkpoint/awaited.rs`, and `crates/cli/tests/cluster/refuge.rs`.
