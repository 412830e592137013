# A constant that `mpif.h` lacked made Fortran overwrite a file

**Found by:** an independent reviewer (a model), on what the code assumes of Linux and MPI.

**How it showed:** With implicit typing, `MPI_MODE_APPEND` was an unset variable, so a history was written from its start, with exit 0.

**Cause:** The headers had only the constants that some test had needed.

**Fix:** All modes, datatypes and error classes that the listed calls can meet are defined, and work. Fortran also gets every other name of
the standard, with a value that any call refuses.

**Cost:** None.

**Test:** `test_fortran_has_every_constant_that_open_mpi_has` and `test_every_mode_of_a_file_works_and_a_read_may_pass_its_end`, in
`python/tests/test_mpi_builds.py`.
