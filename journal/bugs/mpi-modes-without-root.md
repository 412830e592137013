# Three uses of files worked for ranks only under root

**Found by:** an independent reviewer (a model), on what the code assumes of Linux and MPI.

**How it showed:** A job failed if a rank held a read-only file for writing over a rollback, removed a colleague's file, or wrote into a
drop box. Each passed under `--reference`.

**Cause:** A restore opens files by name, Linux forbids a hard link to such a file, and a folder that cannot be read cannot be synced.

**Fix:** A restore lends itself the owner's bits, once the mode is noted. A file that cannot be linked is copied. What cannot be opened is
synced with its whole file system.

**Cost:** A colleague's file that a rollback brings back belongs to the user.

**Test:** The first three in `crates/mpi-image/tests/images/modes.rs`, whose ranks run as an ordinary account.
