# A script's second job was never exported

**Found by** an independent tester (a model), on Slurm and unattended runs.

**How it showed.** After a short spin-up, the main job met the time limit. There was no export, periodic or final.

**Cause.** The batch script named only its first job.

**Fix.** It exports every unfinished job, and resumes each. The script can reach a later job only by repeating the finished ones, so that takes `STENCIL_RERUN=0`, as a recovery does.

**Test.** `test_a_scripts_second_job_is_exported` in `deploy/slurm/test.sh`.
