# An interrupted `resume_loop` that was made again never returned

**Found by** an independent tester (a model), on Rust drivers.

**How it showed.** A driver that was run again hung, if its hook interrupted the skip and its record ended at a restart point.

**Cause.** The repeated call first waits until the record's next entry is there. There was none, and the replay was not over until that same call had taken the point's scalars.

**Fix.** A replay that holds those scalars is ready. While it skips, no entry beyond the point cuts the open block.

**Test.** `a_driver_whose_skip_was_interrupted_can_call_again` in `crates/client/src/session/replay.rs`.
