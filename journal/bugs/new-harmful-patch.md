# A patch that makes the moved tasks slower was never undone (narrowed)

Reports: *harmful patch*, from [the eighteenth audit](../audits.md#the-eighteenth-audit).

**How it showed.** A job had one slow worker, and each of its tasks slept for 60 ms in place of 5 or 15 away from its first worker. The balancer made four patches and undid none, and the job took 195 s, against 51 s without it. That breaks promise 58. The answer was right.

**Cause.** By reading, `balancer/src/trial.rs` takes longer tasks for a new load or a machine that has turned slow: it discounts their growth, and excuses the patch. A cost that the move itself has caused looks the same until the patch is undone.

**Tried.** Two fixes were written and run, and neither was kept.

1. Undo the patch if iterations take half as long again, and only its receivers have longer tasks. If the job then speeds up, later patches must promise a quarter more than that one did.
   The case took 21 to 27 s, against 19 s with no balancer. But a receiver that is slow for only 4 s after a patch gives the same signs. The job's slow worker was then never relieved: in the model, a job of 109 s took 246 s.
2. The same, but raise the bar only after two such patches in a row. That job took 104 s, but the case paid for two bets, and still failed with 37 s.

Neither undid a patch that scatters the job, since every worker receives partitions then: in the model, such a job took ten times as long as with no balancer.

**Fix.** `balancer/src/retreat.rs` keeps the way back from all patches that have yet to pass a trial, scattering included, and takes it on the first attempt's signs. It raises no bar. The balancer instead rests for a multiple of the time that was lost.
So a receiver that was slow for a moment delays relief by seconds, and a lasting cost is seldom paid again. In one run, the case took 30 s, against 21 s with no balancer.

**It came back.** CI failed on the real case, `compiled/harmful_patch_stays`: 48 s against 28 s. On a loaded host, 3 of 8 runs failed, and the worst took 66 s against 26 s. The job's events showed two causes.

- A patch that cost 40% passed its trial, and became the measure of the next. A retreat went back only that far, so the losses multiplied.
- One slow window by the clock ended the rest after a retreat.

Now a loss of a tenth is enough if the job's work has grown by a tenth and a receiver's by half, and the rest goes by task time. Going by the highest load alone failed two tests of the model: a few long tasks can slow a job whose highest load has fallen, and a receiver that turns slow by itself raises that load.
In the model, with 6 seeds on 4 and 8 workers, 23 of 24 worlds without such costs gave the same figures as before, and storms on shared machines gained half a point.

**Cost.** If a receiver turns slow within seconds of a good patch, that patch is undone, and made again later.

**What remains.** Moves that slow a job by less than half stay if they add little to its work or to each receiver's, since shared machines wander by that much. In the model, tasks that took 10 times as long away left a job at 0.75 of its speed. Each try still costs seconds, which is over 2% of a short job.

**Test.** `r3_moves_that_add_work_*` (0.91 and 0.67 of the unbalanced speed before the second fix, 0.97 and 0.99 after), `r3_moves_that_make_their_tasks_far_slower_are_taken_back` and `r6_a_slow_worker_is_relieved_though_*`, in the balancer's `requirements.rs`. `leader/harmful_moves_cost_a_short_job`, among the known issues, shows what remains.
