# A rollback did not put back a folder's mode

**Found by:** an independent tester (a model), on MPI programs.

**How it showed:** After `fchmod` of a folder, a rollback kept the later mode, or failed to remove the files in it.

**Cause:** Only `chmod` by name was noted. Modes were also put back before the contents, which they could forbid.

**Fix:** `fchmod` of a folder is noted too. A rollback first opens each noted folder to its owner, and sets the modes last.

**Cost:** None.

**Test:** `a_folders_mode_is_put_back_after_its_contents`, in `crates/mpi-image/tests/images/modes.rs`, whose ranks run as an ordinary
account.
