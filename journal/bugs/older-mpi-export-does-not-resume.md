# An MPI job's older checkpoint could not be resumed

Found by an independent tester (a model), on the fix for durable copies.

**How it showed.** `stencil export --older` succeeded, but the resume said that the ranks' files could no longer be put back so far.

**Cause.** The copies of the ranks' files were kept only for the saved checkpoint and for exports.

**Fix.** The job's driver is told of the older checkpoint, and marks it like an export.

**Cost.** Such a job's hidden folder stays after it finishes, as it does after an export. The mark needs a driver, but so does the deletion of copies.

**Test.** `crates/cli/tests/cluster/refuge.rs` checks what the driver is told. The whole resume was run only by hand.
