# The status said that copies on one disk survive two losses

Found by an independent tester (a model), on the controllers' log and other guards.

**How it showed.** Under `stencil up`, it said that saved work survives the loss of any two machines.

**Cause.** Copies were counted by their machines' names alone.

**Fix.** Each node names its store's file system: a local one by its kernel's boot and device, and a shared one by its server. The status says so if a pack has fewer file systems than copies.

**Cost.** None. Such a checkpoint is still saved, since a cluster on one host must be able to roll back, export and resume.

`stencil up --disks` [uses several](../disks-of-one-host.md), and `up` and `events` also say when there is only one.

**What remains.** Two virtual machines, or two partitions, on one physical disk count as two.

**Test.** `the_status_does_not_claim_that_copies_on_one_disk_survive_two_losses` in `crates/cli/tests/cluster/local.rs`. Shared file systems were tested only as lines of text.
