# A power cut spoilt the cache of `stencil mpicc`

**Found by:** an independent reviewer (a model), with power cuts.

**How it showed:** After a power cut soon after the first build, every later one failed with "undefined reference to `MPI_Init'".

**Cause:** The library and its headers were renamed into place unsynced, and a folder was trusted because it existed. An empty `mpif.h`
would even compile, with unset variables for its constants.

**Fix:** The files are synced first, and listed with their checksums, which each use compares. A damaged folder is passed over. The folders
have new names, so none of an earlier release is used.

**Cost:** Each call of a wrapper reads a few megabytes more.

**Test:** `test_a_damaged_cache_is_not_used`, in `python/tests/test_mpi_builds.py`.
