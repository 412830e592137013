# A cluster that was put back from a copy did not roll its ranks' files back

**Found by:** an independent tester (a model), on backups and recoveries.

**How it showed:** The job ended with 0, and with about 2,200 lines in a file of 2,000.

**Cause:** Such a cluster gives its next attempt a number that it has given before. The store had that attempt listed, and took its rollback
for done.

**Fix:** If the listed number has served already, rank 0 lists the attempt again before it rolls back. The other ranks take the last
listing, once that phase is over.

**Cost:** None.

**Test:** `test_a_cluster_that_is_put_back_from_a_copy_rolls_the_files_back`, in `python/tests/test_mpi_resumes.py`.
