# A paused worker spoiled a retried job's output

Reports: saved 15.

**How it showed.** A machine was paused while it wrote a record. The job failed and was mended. The machine woke and renamed its file over the new one, which was then shown.

**Cause.** Both runs wrote to the same name in the workspace.

**Fix.** Each takeover of a store begins a tenure, and files are named by the tenure of the driver that launched them. The job's newest tenure that has a record is the one that was committed. The tenure is a parameter that fingerprints leave out, since replays must use the old one and a new driver must not seem to diverge.

**Cost.** A new driver's workers write the staged record once more, as they did when notes were cleared.

**Test.** `test_a_worker_that_wakes_after_its_job_was_retried_replaces_no_record`, in `python/tests/test_output_owners.py`.
