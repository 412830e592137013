# The status hid the loss of a failed job's checkpoint

Found by an independent tester (a model), on checkpoints and their copies.

**How it showed.** All three holders of one pack of a failed job were away, and `stencil status` said that saved work survives the loss of any two machines.

**Cause.** It looked for missing packs only among live jobs. Repairs of a failed job's packs were not recorded either.

**Fix.** It looks for the packs and pages of failed jobs too, and their repairs are recorded.

**Cost.** Each status walks through the pages of every record.

**Test.** `the_status_says_when_a_failed_jobs_checkpoint_is_out_of_reach` in `crates/controller/src/tests/failed_jobs.rs`.
