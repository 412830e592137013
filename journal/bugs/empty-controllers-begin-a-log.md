# Controllers on empty folders led although the nodes knew a log

Found by an independent tester (a model), on checkpoints and their copies, and by another on the operator's tools.

**How it showed.** A controller whose disk was not mounted led at once, with no jobs and no remark. A rerun then began at step 0.

**Cause.** Only the other controllers were asked before a founding, and a witness kept a separate record for each group.

**Fix.** Blank controllers give running nodes 1.5 s to connect, and wait if one knows a log. A node that comes later stops the new log. `--start-afresh` is the operator's word, and `stencil up` gives it for a cluster that it has just made.

**Cost.** A cluster that is started by hand forms 1.5 s later. A deliberate fresh start needs the option. Each node syncs its witness's file once for each new log.

The testers' scripts wait for the empty controller to lead, so they now get that far only with `--start-afresh`.

**Test.** The first two tests of `crates/consensus/src/tests/other_logs.rs`, and `crates/cli/tests/cluster/other_logs.rs`.
