# After `stencil recover`, an output kept the records of the undone history

Reports: none. It was found while saved 16 was fixed.

**How it showed.** By the code. A job that went back to an older log, and on with other input, skipped as many records as it had published before.

**Cause.** The store's count of the job's records never fell.

**Fix.** It falls to the first record that a driver launches anew. Later ones are then compared, and withdrawn if they differ.

**Test.** `test_a_job_that_a_recovery_has_set_back_replaces_the_undone_records`, in `python/tests/test_output_owners.py`.
