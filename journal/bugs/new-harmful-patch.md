# A patch that makes the moved tasks slower is never undone (open)

Reports: *harmful patch*, from [the eighteenth audit](../audits.md#the-eighteenth-audit).

**How it showed.** A job had one slow worker, and each of its tasks slept for 60 ms in place of 5 or 15 away from its first worker. The balancer made four patches and undid none, and the job took 195 s, against 51 s without it. That breaks promise 58. The answer was right.

**Cause.** By reading, `balancer/src/trial.rs` takes longer tasks for a new load or a machine that has turned slow: it discounts their growth, and excuses the patch. A cost that the move itself has caused looks the same until the patch is undone.

**Fix.** None was tried by the audit, which changes no product code.

**Test.** `testing/known_issues/compiled/harmful_patch_stays.py`. In its control, where a move adds no cost, the balancer halves the job's time.
