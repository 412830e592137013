# Ranks could make no file in a bind mount

**Found by:** an independent tester (a model), on MPI programs.

**How it showed:** `fopen` gave "Invalid cross-device link" on a cluster, and worked under `--reference`.

**Cause:** The store was placed by device number, and so lay beyond the mount, which no rename or link can cross.

**Fix:** It is placed within the mount. If a new file still cannot pass through the store, as under a project quota, the job fails and says
so, and the model is not given the error.

**Cost:** A program whose working directory is in such a mount must be linked again.

**Test:** `test_ranks_make_files_in_a_bind_mount`, in `python/root_tests/test_mpi_places.py`.
