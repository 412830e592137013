# A worker that was deadlocked inside held its job for ever

**Found by** a review of [the watchdog](../hangs.md) (a model). No real deadlock has been seen.

**Cause.** A rank that did not answer a probe was taken to be reading a large grant, for however long. Its node noticed nothing, since another thread answers the node's pings.

**Fix.** While a job does not advance, a rank that ignores a minute of probes is restarted. It gets twice as long after each attempt that has committed nothing, so a slow one gets through in the end.
As with a stuck task, it is left alone while the checkpoint is out of reach.

**What remains.** A wedged link that answers heartbeats still causes rollbacks. Nothing was tried for that.

**Test.** `a_worker_that_keeps_its_connection_and_answers_no_probe_is_restarted`, in `controller/src/tests/stalls.rs`.
