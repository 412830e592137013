# A finished job was forgotten, and its script was killed while it wrote its results

Reports: log 10.

**How it showed.** A submitted job finished, 128 others ended, and the leader changed. The new leader had the node kill the script.

**Cause.** A leader stops the drivers of jobs that it does not know, and the state forgot ended jobs by their age alone.

**Fix.** A job that finishes while its script runs is *held*. The leader logs `Op::Release` once the script has been gone for the job's
grace period, and only then can the job be forgotten. A held job has neither its name nor any workers.

**Cost.** One more entry in the log for each submitted job. Up to 4,096 ended jobs can be remembered, not 128.

**Test.** `the_script_of_a_finished_job_is_left_to_write_its_results`.
