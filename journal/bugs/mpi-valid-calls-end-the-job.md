# Valid uses of listed calls ended the job

**Found by:** an independent tester (a model), on MPI programs.

**How it showed:** `MPI_SUM` of `MPI_LONG_DOUBLE`, `MPI_Type_size` in a program's operator, and a read beyond the end of a file each failed.

**Cause:** The types of 16 bytes had no arithmetic, any call within another was refused, and a read demanded all its bytes.

**Fix:** Those types have arithmetic. An operator's calls act on a copy of the tables of objects, and are refused only if they communicate.
A short read gives its count in the status.

**Cost:** A reduction with a program's operator copies the tables of handles.

**Test:** `test_long_doubles_are_reduced_and_an_operator_may_ask_about_its_type` and
`test_every_mode_of_a_file_works_and_a_read_may_pass_its_end`, in `python/tests/test_mpi_builds.py`.
