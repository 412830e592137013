# After a rollback, Fortran forgot its open file and wrote over it

**Found by:** an independent tester (a model), on MPI programs.

**How it showed:** A model that opens its history unless `inquire` says that it is open had 994 of 2,000 records after a paused machine,
with exit 0.

**Cause:** A rollback may give a name to a copy. Fortran's library matches names to units by the device and inode that it saw at `open`.

**Fix:** An image holds the numbers under which the rank knows each open file. In a restored rank the filter also traps `stat` and its like,
and gives those numbers. A new file that takes an old inode is shown under another.

**Cost:** In a restored rank, each `stat` and each write to a file costs one more signal.

**Test:** `test_fortran_knows_its_open_file_once_that_is_a_copy`, in `python/tests/test_mpi_processes.py`.
