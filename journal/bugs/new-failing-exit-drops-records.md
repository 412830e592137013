# A resumed script that failed by `raise SystemExit(1)` dropped the earlier run's later records

Reports: none. A review of the fixes to driver 12 and saved 29 found it.

**How it showed.** A script with no `with` block was resumed from an early export, and gave up. Its job failed, but its output had been cut to its own last record.

**Cause.** Such an exit code is known only after Python has shut down, so the output was cut whatever the code was. Before that change it was never cut, and a finished job showed another run's records.

**Fix.** Python drafts the new metadata, and lists the renames that are left. The handler that is given the code makes them only for 0, and before it finishes the job. They go through the driver's drafts, so they are fenced. A job also flushes all its outputs before it cuts any.

**Test.** `test_an_exit_code_that_is_seen_late_decides_whether_later_records_are_dropped`, in `python/tests/test_output_owners.py`.
