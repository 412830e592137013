# After a resume, logs that held steps twice were read

**Who found it.** An independent tester (a model), on the files of drivers and tasks.

**How it showed.** Tasks appended to a series, and the job went on after its export. In the resumed job, a kernel and the script averaged series that held those steps twice.

**Cause.** An export had no lengths of logs.

**Fix.** It has them now. A log that the first tasks find longer counts as holding repeats, so reading it is refused, as after a rollback. It is not cut back, since another program may have added those lines.

**What failed.** The first version also refused a script that adds a banner to the log as it starts. A log to which the driver has added is now not compared, so its repeats go unnoticed.

**Test.** `test_a_later_version_is_not_read` in `python/tests/test_resumed_results.py`.
