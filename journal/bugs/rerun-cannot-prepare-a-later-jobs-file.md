# A rerun was denied preparing a file that its next job had updated

**Found by** an independent tester (a model), on [the records of later jobs](rerun-repeats-a-later-job.md), which caused it.

**How it shows.** A submitted script copies a template for each year's job, whose tasks update the copy. After one kill of the driver it fails with "may not remove or overwrite". Nothing is harmed.

**Cause.** The job is answered from its record, so its files are protected, and the script comes to its copy again.

**What failed.** Commit 596b6ba4 sent such a write to a stand-in, since the earlier run had made it already. That served the template, and was undone.
A second tester (a model) showed that the refusal had also stopped scripts that go on to archive the file. The real one need not be as the job left it: the earlier run may have moved it away and prepared the next year's. That input then replaced a year's result, with exit code 0.

**Fix.** The records were given up. That serves these scripts, but a later job's updates again count twice, with no error, as they did before.

**Test.** `test_the_script_may_prepare_the_file_that_one_updates`, in `python/tests/test_later_jobs.py`.
