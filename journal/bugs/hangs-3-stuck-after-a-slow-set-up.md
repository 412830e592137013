# One slow set-up task delayed every restart just after a rollback

Reports: rest of hangs 3.

**How it showed.** A set-up took 40 s in one partition. A task of another kernel then stuck just after a rollback, and was not restarted within 90 s.

**Cause.** Such a task may be loading the job's code, so it got four times the job's longest task of any kernel, on any worker.

**Fix.** Every worker loads the code, in whichever task comes first. So the allowance follows the longest task of the median worker, and a task that was long on only a few does not count.

**Cost.** A worker that loads for over 20 s, and four times as long as the median one did, is restarted once. It then has twenty times as long, and its kernel's history keeps the time.

**What remains, and why.** A set-up that is slow on half of the workers or more still delays the restart. Take a job whose first kernel took 40 s on every worker, and whose second has now run for 30 s on a new one.

- If both kernels import one slow library in their bodies, the task ends after 40 s. It must be left alone, since a broken link is promised to cost one rollback, also if a spare takes over.
- If the first kernel was computing, and the second is stuck in that same import, it must be restarted by now.

The workers report the same in both. Timing Stencil's own loading apart would not see an import in a kernel's body, and was not tried.

**Test.** `a_slow_set_up_delays_no_restart_*` and `a_worker_that_loads_far_more_slowly_*`, in `sim/tests/sim/stuck_tasks.rs`.
