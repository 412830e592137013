# The older checkpoint could not be exported, since its record lacked a page

**Found by** an independent tester (a model), on zones, durable nodes and restored logs.

**How it showed.** `status` offered `export --older` after a preemption, and that asked for a machine that was gone.

**Cause.** The page that was open at the checkpoint filled while the durable machine was away, and went only to preemptible ones. The refuge was made later, from what the controllers still held.

**Fix.** The controllers keep a checkpoint's unstored pages from the moment when it is called saved.

**Cost.** About one more page, of up to 1 MiB, for each job in the controllers' memory and snapshots.

**Test.** `an_older_checkpoint_keeps_the_page_that_was_open_then`, in `crates/cli/tests/cluster/refuge.rs`.
