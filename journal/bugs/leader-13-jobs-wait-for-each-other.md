# Two jobs that each lacked a worker waited for each other

Reports: leader 13.

**How it showed.** Each needed two workers and had lost one. Neither committed again.

**Cause.** A job that waits for workers kept those that it had.

**Fix.** If several running jobs lack workers, they return to the queue, which runs them in turn. Their checkpoints are in reach, and they had to roll back anyway.

**Cost.** Their events show a suspension, and they give up their workers even if the lost ones soon return.

**Test.** `of_two_jobs_that_each_lack_a_worker_one_runs_and_then_the_other`.
