# A submitted script that was run again repeated its later jobs

Found by an independent tester (a model), on Slurm, drains and submitted scripts.

**How it showed.** The driver's machine went during the third of three jobs. The second began anew, and its tasks added to their file twice: 10 for 5.

**Cause.** Only the job that had the submission's name was tied to the script, and kept its record for a rerun.

**A fix that is held back.** It is in commit 4c9c93ad. It refused [scripts that prepare or move their jobs' files](rerun-cannot-prepare-a-later-jobs-file.md), which had run rightly before, and the product was over its limit of size.
So the bug is open, and `stencil cancel` again knows a submission only by its present job's name. Still untried is to compute a job again exactly if all that its tasks first found is there again, which only the driver can see.

A later job names the submission as it opens, and keeps its record until the script has exited. Its results are protected from the rerun's start, and between jobs. No stored type changes: the job's `submission`, which was always cleared, now stays.

**Cost.** Each later job stores its last fetch. Only a job whose tasks updated a file keeps its record. Any other is computed again, as before.

**A first version** kept the record of every job that left files. An independent tester (a model) showed that it refused scripts which archive, delete or overwrite each job's output, since the record then answered for results that were gone. It also lost an output, because a recomputed job ended the protection of the next one's. Both are mended. A second tester then showed that a recomputed job put back a file which the next had updated, while that one was answered from its record: 10 for 110. So a job that is computed again drops the records of those after it. If the next one is still running, its update is undone all the same, as it was before.

**What it left.** A recomputed job reads files as later jobs have left them. The jobs of pools and later subprocesses have random names, and a Rust driver may use one name twice, so a rerun's job cannot be matched with an earlier one. `testing/known_issues/driver/rerun_repeats_a_later_scripts_job.py` shows that.

**Test.** `python/tests/test_later_jobs.py`, where its cases are expected to fail.
