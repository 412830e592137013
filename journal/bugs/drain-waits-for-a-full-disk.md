# A drain waited for ever beside a full disk

Found by an independent tester (a model), on checkpoints and their copies.

**How it showed.** One of four disks was full, and another machine was drained. The command said for 300 s that the copies were being made.

**Cause.** Every connected machine counted as able to take them.

**Fix.** A machine that refuses copies counts only for the packs that it has. The command then fails with exit code 1, and a node that has had SIGTERM does not wait for that disk.

**Cost.** None.

**Test.** `a_drain_has_no_room_if_the_third_machines_disk_is_full` in `crates/checkpoint/tests/checkpoint/slow_disks.rs`.
