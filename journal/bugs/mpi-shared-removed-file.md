# A removed file that ranks shared became a private copy for each

**Found by:** an independent tester (a model), on MPI programs.

**How it showed:** Ranks passed data through a work file that they had unlinked. After a killed worker their total was 634695 for 1124250,
with exit 0.

**Cause:** Each image held the file as that rank's own scratch file.

**Fix:** Holders agree on a name from the file's inode, length and time. The first to be restored makes the file under that name in the
attempt's stage, and the others open it. After a move, the ranks that stayed change to it before they run on.

**Cost:** Each rank lists the stage once in each iteration.

**Test:** `test_a_removed_file_stays_shared_through_a_move_and_a_rollback`, in `python/tests/test_mpi_processes.py`.

**Not chosen:** Refusing a removed file that two ranks hold would fail sound jobs at random, as when one rank deletes an input that another
has yet to close.
