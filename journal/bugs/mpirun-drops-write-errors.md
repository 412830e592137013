# `stencil mpirun` discarded errors of its standard output

**Found by:** an independent reviewer (a model), on what the code assumes of Linux and MPI.

**How it showed:** With a disk that was full for 3 s, or a non-blocking pipe, over a quarter of the lines were lost, with exit 0.

**Cause:** Every error was taken for a reader that had gone.

**Fix:** Only a closed pipe or terminal is. A full pipe is waited for, and a full disk for 10 s. After any other error the driver leaves,
before its next restart point, so a rerun shows those lines.

**Cost:** None.

**Test:** `test_a_full_pipe_is_waited_for` and `test_a_failed_write_is_reported_and_a_rerun_shows_the_lines`, in
`python/tests/test_mpi_printing.py`.
