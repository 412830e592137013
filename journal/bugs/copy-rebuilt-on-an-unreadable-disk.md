# A lost copy was rebuilt on the disk that had lost it, for ever

Found by an independent tester (a model), on checkpoints and their copies.

**How it showed.** One of six disks took writes and failed reads. It lost the same copies 1,578 times in 100 s, and no checkpoint was saved. A suspended job stayed at two copies while `stencil status` claimed three.

**Cause.** A lost copy was not held against its machine, and a rebuilt one counted before anyone had read it.

**Fix.** A store reads a rebuilt copy back from the medium before it reports it. A machine that loses one later is passed over, like one that failed to store it.

**Cost.** A repair of under 2 MiB reads its pack once more. Larger ones were already read behind their writer.

**Test.** `testing/sim/tests/sim/unreadable_disks.rs`, and `a_machine_that_loses_a_rebuilt_copy_does_not_get_the_next` in `crates/checkpoint/tests/checkpoint/inventory.rs`.
