# A rerun added records and rows twice

**Who found it.** It was a known issue.

**How it showed.** A script that kept a NetCDF file open ended with 8 records for 5. One that appended rows to a table had some twice. One that counted its records found those of later steps.

**Cause.** Nothing put the driver's files back, and these uses look like those of sound scripts.

**Attempt.** Datasets were put back, and repeated rows were dropped. [That lost the records of sound scripts](../putting-the-drivers-files-back.md), and was undone. The bug is open.

**Test.** `testing/known_issues/driver/rerun_repeats_a_librarys_update.py`, which is expected to fail.
