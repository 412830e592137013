# A rollback failed a job whose tasks list a folder that they add to

**Found by** an independent tester (a model), with random programs under faults.

**How it showed.** After one killed worker, the job failed with "Something else has changed it". Its files were right.

**Cause.** The check that a rollback has put each path back kept a folder's first listing as its contents. Later files did not change that.

**Fix.** That check takes a listed folder for a folder. Each path inside is checked itself, and a replay's listing is still compared with the first attempt's.

**Test.** `test_a_folder_that_tasks_list_may_grow_before_a_rollback` in `python/tests/test_rollback_of_files.py`.
