# A new or recovered log deleted another log's checkpoints

Found by an independent tester (a model), on checkpoints and their copies, and by another on the operator's tools.

**How it showed.** A job of one step under an empty controller deleted a suspended job's checkpoint. `stencil recover` from a lagging log deleted those of all later jobs within 10 s.

**Cause.** Every id below the next one was taken for a job that had ended, whether or not this log had given it out.

**Fix.** The state remembers the ids that it has skipped, and leaves their packs alone. `stencil status` names them.

**Cost.** Such packs take room until an operator deletes them.

**Test.** The last two tests of `testing/sim/tests/sim/other_logs.rs`, and `crates/cli/tests/cluster/other_logs.rs`.
