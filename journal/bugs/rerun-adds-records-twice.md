# A rerun added records and rows twice

**Who found it.** It was a known issue.

**How it showed.** A script that kept a NetCDF file open ended with 8 records for 5. One that appended rows to a table had some twice. One that counted its records found those of later steps.

**Cause.** Nothing put the driver's files back, and these uses look like those of sound scripts.

**Attempt.** Datasets were put back, and repeated rows were dropped. [That lost the records of sound scripts](../putting-the-drivers-files-back.md), and was undone. The bug is open.

**Second attempt.** A prototype, written into scripts, noted a dataset's count of records after each step. It refused a rerun whose count passed both that and the count that it had found. Each script's driver was killed once.

| Script | Outcome |
|---|---|
| Writes by index, with or without `sync`; or adds a record only if it lacks one | Right |
| Adds a record in each step | Refused, but the file already held `0 1 2 0`, and no unchanged rerun can go on |
| Adds a record in steps that vary from run to run, as by the clock | Refused, although it is sound and runs today |
| Raises a sum in a record; or appends rows to a table | Still wrong: 8 for 5, and eight rows for five |

A count tells the two kinds of writer apart only after the write, and `netCDF4` has no hook before one. It would mend one library's case, and no rule, so it was not built.

**Test.** `testing/known_issues/driver/rerun_repeats_a_librarys_update.py`, which is expected to fail.
