# The simulator's audit skipped the tasks of any job that it did not know

**Found by** an independent checker (a model), who read the change that let the simulator swap logs.

**Cause.** Workers may still run a job of a log that has been set aside, and the audit allowed for that by ignoring every unknown id. Before, such an id had failed the run.

**Fix.** The audit remembers the jobs of the logs that were set aside, and skips only those.

**Test.** `testing/sim/tests/sim/other_logs.rs` still passes. No test plants an unknown id.
