# A job that failed never showed its last record

**Found by** an independent tester (a model), on labelled data.

**How it showed.** A script raised an error 25 committed steps after its last `write`, and that record never appeared.

**Cause.** Only a later launch of the output made a record due.

**Fix.** A record is due once it is committed and written. A failing driver waits for such records before it gives up its workers.

**Cost.** If the background write was lost, the failure is reported 3 s later for each output, or 30 s if a file was half written.

**Test.** `test_a_job_that_fails_shows_its_last_record` in `python/tests/test_last_records.py`.
