# The status called a log that was given up the newest

**Found by** an independent tester (a model), on zones, durable nodes and restored logs.

**How it showed.** All controllers were put back from backups, one of them from before a fresh start. `status` warned against recovering from the right log, and named that one.

**Cause.** It compared terms and indexes, which mean nothing between two logs.

**Fix.** It compares the logs' standings first.

**Test.** `only_the_newest_log_is_offered_for_recovery`, in `crates/client/src/cluster/status.rs`.
