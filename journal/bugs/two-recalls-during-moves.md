# A second recall, of an earlier block, is ignored (open)

Found by the simulator, in seed 301002208. It has not been seen on a real cluster.

**How it showed.** A job was drained from two machines within 0.2 s, in a seed whose leases run out far too soon. It then stood until the hang detector rolled it back. The answer was right.

**Cause.** The leader recalled from position 22, beyond the moves at 20 and 21, while two older workers were still at 18. One of those then stopped at 19.
`place_of_leased_block` in `controller/src/state/job/attempt/recall.rs` accepts no position before the end of the last recall, so nothing granted that block again.

**Fix.** None was built. A second recall would have to reach back across moves that new workers already wait for.

**Test.** `leader/two_recalls_during_moves`, among the known issues.
