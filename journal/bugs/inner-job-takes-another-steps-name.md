# A job in a resumable loop took another step's job

Found by an independent tester (a model), on the operator's tools.

**How it showed.** A model opened a short job in each year. After a resume, that of year 6 went on from the export of year 3's: 117 for 180.

**Cause.** Jobs are named by their number, and skipped steps' jobs were not counted.

**Fix.** A restart point holds how many jobs its loop has opened. One whose loop opens none is as before.

**Test.** `test_a_job_in_a_resumable_loop_keeps_its_name_when_steps_are_skipped`, in `python/tests/test_later_jobs.py`.
