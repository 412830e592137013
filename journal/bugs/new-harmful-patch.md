# A patch that makes the moved tasks slower is never undone (open)

Reports: *harmful patch*, from [the eighteenth audit](../audits.md#the-eighteenth-audit).

**How it showed.** A job had one slow worker, and each of its tasks slept for 60 ms in place of 5 or 15 away from its first worker. The balancer made four patches and undid none, and the job took 195 s, against 51 s without it. That breaks promise 58. The answer was right.

**Cause.** By reading, `balancer/src/trial.rs` takes longer tasks for a new load or a machine that has turned slow: it discounts their growth, and excuses the patch. A cost that the move itself has caused looks the same until the patch is undone.

**Tried.** Two fixes were written and run, and neither was kept.

1. Undo the patch if iterations take half as long again, and only its receivers have longer tasks. If the job then speeds up, later patches must promise a quarter more than that one did.
   The case took 21 to 27 s, against 19 s with no balancer. But a receiver that is slow for only 4 s after a patch gives the same signs. The job's slow worker was then never relieved: in the model, a job of 109 s took 246 s.
2. The same, but raise the bar only after two such patches in a row. That job took 104 s, but the case paid for two bets, and still failed with 37 s.

Neither undid a patch that scatters the job, since every worker receives partitions then: in the model, such a job took ten times as long as with no balancer.

**Test.** `testing/known_issues/compiled/harmful_patch_stays.py`. In its control, where a move adds no cost, the balancer halves the job's time.
