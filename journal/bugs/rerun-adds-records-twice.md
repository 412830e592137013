# A rerun added records and rows twice

**Who found it.** It was a known issue.

**How it showed.** A script that kept a NetCDF file open ended with 8 records for 5. One that appended rows to a table had some twice. One that counted its records found those of later steps.

**Cause.** Nothing put the driver's files back, and these uses look like those of sound scripts.

**Fix.** [Datasets are put back, and repeated rows are dropped](../putting-the-drivers-files-back.md).

**What remains.** [Databases, large files, and questions about files that were only made](../putting-the-drivers-files-back.md#what-remains).

**Test.** `test_its_files_end_as_after_an_unbroken_run` in `python/tests/test_files_put_back.py`.
