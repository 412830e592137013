# OpenBLAS gave other bits on a cluster than under `--reference`

**Found by:** an independent tester (a model), on MPI programs.

**How it showed:** `dasum` of an allocatable array gave 1166.38 for 1191.56 at the end of a chaotic run.

**Cause:** OpenBLAS orders a sum by the array's alignment. The library shared the program's heap, and allocates more on a cluster. The size
of the environment moved the stack in the same way.

**Fix:** The library has its own heap, and its own `opendir` and `realpath`, which would allocate in the program's. The environment is
padded to a multiple of 256 bytes.

**Cost:** One more dependency, `dlmalloc`. Building Stencil needs `objcopy`, which comes with `ar`.

**Test:** `test_arrays_are_aligned_as_in_the_reference_run`, in `python/tests/test_mpi_builds.py`.

**Not chosen:** Aligning each of the program's allocations would replace its `malloc`, clash with other allocators, and make `calloc` touch
every page.
