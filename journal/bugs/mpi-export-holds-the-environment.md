# An MPI export held the nodes' whole environment

**Found by:** an independent tester (a model), on secrets and accounts.

**How it showed:** A second account read dummy tokens and passwords from the export of a program that read no variable.

**Cause:** A rank inherits its worker's environment, which lies on its stack, and so in its image.

**Fix:** Before any of the program runs, the library moves each variable to addresses that images leave out, and wipes the original. Its own
`getenv` copies a variable back, so an image holds only those that the program has read. A restored rank has its new process's values of the
others. Programs must be linked again to gain this.

**Cost:** A page for each variable in each rank. `/proc/PID/environ` of a rank is blank.

**Test:** `test_no_unread_variable_reaches_an_export_or_the_log`, in `python/tests/test_mpi_processes.py`.

**Not chosen:** Starting ranks with no variables but those of `-x` would silently change programs that read their worker's. Leaving out
names that look like secrets would miss the others. Wiping read values too would give a program that keeps the pointer another value after a
resume.
