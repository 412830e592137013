# A log that was opened as /dev/stdout lost lines

**Found by:** an independent tester (a model), on MPI programs.

**How it showed:** All lines of `printf` were lost, and zero bytes appeared.

**Cause:** A rank's stream is a file in memory. Opening it again with "w" emptied it, and gave an offset that overwrote other lines.

**Fix:** Opening a stream always appends and never empties it, and `ftruncate` of one does nothing.

**Cost:** None.

**Test:** `test_a_stream_that_is_opened_again_loses_nothing`, in `python/tests/test_mpi_printing.py`.
