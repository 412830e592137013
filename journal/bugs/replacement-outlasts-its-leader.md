# After a failover, a replacement waited a minute and blamed the successor

Found by an independent tester (a model), on the controllers' log and other guards.

**How it showed.** The leader paused for 3 s while a successor copied the log. `stencil replace-controller` was refused after 60 s, with the words that the successor was still copying.

**Cause.** The wait for the successor did not notice that its controller no longer led.

**Fix.** It ends then, and the command reports an unknown outcome, which is safe to repeat.

**Cost.** None.

**Test.** The last test of `crates/consensus/src/tests/replication.rs`.
