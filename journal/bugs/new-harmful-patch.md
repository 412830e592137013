# A patch that makes the moved tasks slower was never undone

Reports: *harmful patch*, from [the eighteenth audit](../audits.md#the-eighteenth-audit).

**How it showed.** A job had one slow worker, and each of its tasks slept for 60 ms in place of 5 or 15 away from its first worker. The balancer made four patches and undid none, and the job took 195 s, against 51 s without it. That breaks promise 58. The answer was right.

**Cause.** `balancer/src/trial.rs` took longer tasks for a new load or a machine that has turned slow, and excused the patch. A cost that the move itself has caused looks the same until the patch is undone.

**Fix.** If iterations take half as long again, and only ranks that were given partitions have longer tasks, the patch is undone. If the job then speeds up, later patches must promise a quarter more than that one did. If not, the balancer goes on as before, and acts on no such suspicion again.

**Cost.** If a receiver turns slow just after a patch, its relief comes later, once for each leader: in the model, a job of 56 s took 60 s. The bet itself still costs a few seconds, as [the requirements](../../docs/balancing.md#requirements) say: a job of 19 s took 27 s.

**Test.** `r3_a_patch_that_makes_the_moved_tasks_longer_*` and `r3_a_receiver_that_turns_slow_*`, in `crates/balancer/tests`.
