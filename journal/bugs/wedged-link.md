# A wedged link caused rollbacks without end, and a hang outlasted promise 9

**Found by** a review of [the watchdog](../hangs.md) (a model). No real link has been seen to wedge.

**How it showed.** In the simulator, a link that keeps its connection and delivers nothing hung its job after each rollback, at ever longer intervals.
Even a single hang stalled its job for 70 s, against the 60 s of promise 9.

**Cause.** A hang was blamed on no machine, so the next attempt used the same link.

**Fix.** The probes say what each rank waits for. If it waits for a rank that is no further back, the message was sent, and their link has swallowed it.
Such links count as broken, so the hang's own rollback quarantines one end. A test of a link only opens a connection, and would pass. So the machine gets the longest probation,
16 minutes, unless a job needs it sooner.

A hang now takes 40 s of stillness in place of 60, and so about 50 s in all. So that a slow link is no sooner taken for one, a probe now also counts the bytes in the sender's socket.
Before, the last few megabytes of a frame could cross with no sign of progress.

**Cost.** A message that a bug loses once also puts a machine out. A proxy that acknowledges a frame and then holds it for 40 s costs a rollback, where 60 s did before.

**What remains.** The wait still doubles if a job hangs again with no progress in between. Behind such a proxy, a frame that needs any given time looks like a lost one for that long, so no fixed wait lets every job end.

**Test.** `wedged_links_cost_one_rollback_and_one_machine_and_keep_the_bound`, in `testing/sim/tests/sim/hangs.rs`.
