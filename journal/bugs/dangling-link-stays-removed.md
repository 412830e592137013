# A rollback did not bring back a link that led nowhere

**Found by** an independent tester (a model), with random programs under faults.

**How it showed.** A task removed or renamed `latest`, whose target was gone. The replay found no link, and the job gave a wrong answer.

**Cause.** Such a link has the version of an absent path. So the task seemed to have removed a temporary file of its own, whose copy was deleted.

**Fix.** A task notes apart from the version whether anything had the name. Versions stay as they are, since logs and exports hold them.

**Test.** `test_a_link_that_leads_nowhere_is_put_back` in `python/tests/test_rollback_of_files.py`.
