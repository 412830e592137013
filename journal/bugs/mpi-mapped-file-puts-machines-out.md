# A rollback left sound machines out if ranks mapped a file that they rewrite

**Found by:** an independent tester (a model), on MPI programs.

**How it showed:** Three kills gave four rollbacks, and a healthy machine was left out of the job.

**Cause:** The other ranks compared their mapped files with their images while rank 0 was still putting those back.

**Fix:** The undoing has a phase of its own, and ranks are restored after it. The checks before it pass over files that it will put back.

**Cost:** None.

**Test:** `test_ranks_are_restored_only_once_their_mapped_files_are_back`, in `python/tests/test_mpi_resumes.py`. The bug was a race, so
this need not fail in every run without the fix.
