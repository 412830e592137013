# Two jobs that each lacked a worker waited for each other

Reports: leader 13.

**How it showed.** Each needed two workers and had lost one. Neither committed again.

**Cause.** A job that waits for workers kept those that it had.

**Fix.** A running job that lacks workers returns to the queue if another that lacks them [could then go on](new-wrong-job-made-way.md). Its checkpoint is in reach, and it had to roll back anyway.

**Cost.** Its events show a suspension, and it gives up its workers even if the lost ones soon return. A queued job may take them first.

**Test.** `of_two_jobs_that_each_lack_a_worker_one_runs_and_then_the_other`.
