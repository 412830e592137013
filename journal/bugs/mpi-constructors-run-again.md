# A restore ran the program's constructors again

**Found by:** an independent tester (a model), on MPI programs.

**How it showed:** A history that was opened before `main` ended with 1 line of 101 after a killed worker.

**Cause:** The library started from `.init_array`, after the program's own constructors. So each new process ran them before it took on its
image, and nothing watched their files.

**Fix:** It starts from `.preinit_array`, before the constructors of the program and of its libraries.

**Cost:** A constructor that starts a program is now refused, as all other code of a rank is.

**Test:** `test_constructors_run_once`, in `python/tests/test_mpi_processes.py`.
