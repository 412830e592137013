# `MPI_File_close` dropped late errors

**Found by:** an independent reviewer (a model), on what the code assumes of Linux and MPI.

**How it showed:** It was found by reading. The test makes `fsync` fail, as a file server may, and the job ended with 0.

**Cause:** The file was closed without a sync, and the result was ignored.

**Fix:** A file that is open for writing is synced, as the standard asks, and an error ends the job.

**Cost:** One sync for each rank and file.

**Test:** `test_closing_a_file_reports_a_late_error`, in `python/tests/test_mpi_builds.py`.
