# Three reports are not three copies

**Problem.** The leader acknowledged a checkpoint once three connected machines had reported each pack. But a destroyed
machine stays connected for up to 3 s. One simulator seed in 100,000 (5072922, at commit 83dcb75) had a cluster of only two machines at a time.
One stored its copies and was destroyed; its successor stored the third copies 2.3 s later, and the checkpoint was called saved. It had never been on
three disks at once. No answer was wrong and nothing was lost, but promise 2 was broken. Three earlier audits had not met it.

No protocol can know that a holder is alive *at* the acknowledgement, since it may die just after its last word. What can be
known is that there was a moment when all three copies existed. Anything after that is an ordinary loss, which repair mends.

| Option | Proves such a moment | Cost |
|---|---|---|
| Count only holders that were heard from lately | No. It narrows the window | None |
| Wait for any message from each holder, after the last report | No. That message may have been on its way for seconds | Up to a heartbeat, 200 ms |
| **Call the roll:** after the last report, ask every holder, and wait for three answers for each pack | Yes: the moment of the call | One round trip, and two messages a machine for each checkpoint |

Only the last was built, since the others leave the hole open. The call notes who held each pack and in which session, so
neither a copy made after it nor a machine that came back empty can answer for a lost one. If too few of those remain, it is called again.
A paused holder now delays the checkpoint for as long as it is paused, where before it could be overlooked.

On one quiet host the ocean's goodput with checkpoints was 0.955-0.967 without it and 0.962-0.968 with it (real; three runs each, in turn).
It has not been timed between machines, or with many.

**What failed.** At first the answers were counted at the leader's next tick. A test of the cap on lost work failed by that one
tick, and rightly: a job that is held back for its checkpoint is idle meanwhile. Now the last answer acts at once.

The tests are in `controller/src/tests/confirmation.rs`; three of the four fail without the call. The seed proves nothing any more, since new
messages change what it does.
