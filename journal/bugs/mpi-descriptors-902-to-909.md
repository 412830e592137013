# A restore dropped the files on descriptors 902 to 909

**Found by:** an independent tester (a model), on MPI programs.

**How it showed:** Eight of 950 open files had 6 records for 20 after a killed worker.

**Cause:** Images left out ten descriptors, but the library occupied only two, so Linux gave the others to the model.

**Fix:** Only those two are left out. The model can no longer close them, and `dup2` onto one is refused by name.

**Cost:** None.

**Test:** `test_descriptors_survive_two_rollbacks`, in `python/tests/test_mpi_processes.py`.
