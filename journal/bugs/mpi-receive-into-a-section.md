# A nonblocking receive into an array section delivered nothing

**Found by:** an independent reviewer (a model), on what the code assumes of Linux and MPI.

**How it showed:** `MPI_Irecv` into `a(1, :)` left the array unchanged, with no error. Open MPI does the same under gfortran.

**Cause:** Fortran passed a copy of the section, which was gone when the message came.

**Fix:** The library replaces the routine with which gfortran copies a section back, and moves each waiting buffer with the copy.
`stencil mpif90` tells the compiler to call that routine even when it optimises. That covers `mpif.h`, and sections that are given to a program's own wrappers.

**Cost:** It needs gfortran 8 or later. Copies of sections are no longer inlined, which has not been timed.

**Test:** `test_fortran_receives_into_sections_and_sums_its_widest_reals` and `test_a_receive_follows_a_section_through_wrappers`, in `python/tests/test_mpi_builds.py`.

**What failed:** The first fix had the modules pass descriptors. It missed `mpif.h` and wrappers, and an independent tester (a model) found that wrappers with a `type(*)` buffer no longer compiled.
A component of an array of a derived type, such as `cells%heat`, defeated both fixes. gfortran copies it in a loop of its own, even for a descriptor, and nothing marks the copy.
It does the same with a section that `associate` has named, as a second tester (a model) found. Descriptors served that, but the standard allows those wrappers, and not that receive.

**A third attempt, which works in part.** Such a copy is freed as the call returns, unless it is on the stack. `stencil mpif90` now has the linker lead the program's calls of `free` to the library, which fails the job if it must later use a buffer that began that block.
It cannot deliver the message, since it never learns where the copy came from. A copy of a small array of constant size is on the stack, and so is any under `-fstack-arrays`. `-fcheck=array-temps` does mark those, but only once for each line, and with no address.
The test is `test_a_receive_into_a_freed_copy_fails_the_job`.
