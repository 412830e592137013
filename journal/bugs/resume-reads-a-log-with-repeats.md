# After a resume, logs that hold steps twice are read

**Found by** an independent tester (a model), on the files of drivers and tasks.

**How it showed.** Tasks appended to a series, and the job went on after its export. In the resumed job, a kernel and the script averaged series that held those steps twice.

**Cause.** An export has no lengths of logs.

**Fix.** None yet. A refusal by the exported length was built, and undone with [the rest of its change](resumed-set-up-wipes-results.md). It had also refused a script that adds a banner to the log before its job opens.

**Test.** `testing/known_issues/driver/resume_misses_a_change_to_results.py`, which is expected to fail.
