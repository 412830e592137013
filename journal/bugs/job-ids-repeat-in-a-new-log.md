# A job took the state and the halos of another log's job

Found by an independent tester (a model), on checkpoints and their copies.

**How it showed.** Controllers started once on empty folders, ran a job, and got their own folders back. The first job then ended with 230 in place of 500. In another run, a paused worker woke after a fresh start, and 575 of the new job's 576 cells were wrong.

**Cause.** Every log counted jobs and attempts from zero, and workers know an assignment by those and the rank.

**Fix.** Each leader's job ids begin at random, and an assignment names the leadership that began its attempt. See [the design](../which-log.md).

**Cost.** Job ids have about eleven digits. A frame's header is about ten bytes longer, and each election logs one more command.

**Test.** `testing/sim/tests/sim/other_logs.rs`, and the last two tests of `crates/controller/src/tests/old_logs.rs`.
