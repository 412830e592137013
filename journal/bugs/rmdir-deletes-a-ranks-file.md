# An MPI rank's `rmdir` deleted a file that another had just made

**Found by** an independent tester (a model), on MPI programs.

**How it showed.** One rank removed a folder if it was empty, while another wrote its result there. Up to 30 of 3,000 results were gone, with no error.

**Cause.** A plain `rmdir` of a lost rank could arrive late, so a folder is renamed into the attempt's stage. A rename takes a folder whatever it holds, and what came in after the last look was deleted with it. A rename within a folder had the same fault: the folder looked empty while the file was in the stage.

**A fix that is held back.** It is in commit 4c9c93ad. The product was over its limit of size, the race is rare, and the fix costs every new name two calls. So the bug is open.

Each folder has a lock in the stage. Ranks share it to make or rename a name there, and `rmdir` holds it alone. Other programs know no such lock, so the folder is never deleted with its contents: one that turns out to hold something is put back.
Putting it back was not enough by itself. Ranks would have seen a folder with files vanish for a moment, and the rename would still have lost its file.

**Cost.** Two more calls to the file system for each new name, and four for a rename. The stage keeps an empty folder for each that ranks have added to, until the attempt ends.

**Test.** `python/tests/test_mpi_folders.py`, which is expected to fail.
