# A nonblocking receive into an array section delivered nothing

**Found by:** an independent reviewer (a model), on what the code assumes of Linux and MPI.

**How it showed:** `MPI_Irecv` into `a(1, :)` left the array unchanged, with no error. Open MPI does the same under gfortran.

**Cause:** Fortran passed a copy of the section, which was gone when the message came.

**Fix:** In the modules `mpi` and `mpi_f08`, each call that writes to a buffer after it has returned takes a descriptor of the array, and
writes to the section itself. `mpif.h` declares no interfaces, so the library cannot tell a copy there.

**Cost:** It needs gfortran 8 or later. A wrapper can no longer pass a `type(*)` array of assumed size to those calls.

**Test:** `test_fortran_receives_into_sections_and_sums_its_widest_reals`, in `python/tests/test_mpi_builds.py`.

**What failed:** A component of an array of a derived type is still copied, even through a pointer, and nothing marks the copy.
