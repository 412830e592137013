# After a recovery, an export resumed on the files of another history

**Found by:** an independent tester (a model), on backups and recoveries.

**How it showed:** A recovery took a job back to before an export. That export then resumed with exit 0, and a stretch of its output was
missing.

**Cause:** The store knew periods only by iteration, and noted only resumes as going back. Iterations have other lengths when they are
issued again.

**Fix:** Every rollback is noted with its attempt and iteration. An image is refused, before anything changes, if a later attempt has gone
back to before it.

**Cost:** Such an export is of no more use, since its files have been undone.

**Test:** `a_checkpoint_is_refused_after_a_rollback_to_before_it`, in `crates/mpi-image/tests/images/backups.rs`.
