# A reference run of many ranks ran out of descriptors

**Found by:** an independent tester (a model), on MPI programs.

**How it showed:** `--reference -n 512` failed under the usual limit of 1,024 open files, and blamed missing paths.

**Cause:** Nodes raise that limit, and the reference run did not.

**Fix:** It raises the limit too.

**Cost:** None.

**Test:** `test_a_reference_run_raises_its_limit_on_open_files`, in `python/tests/test_mpi_builds.py`.
