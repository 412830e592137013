# A submitted script's folder held what its loop had shortened or removed

**Found by** an independent tester (a model), on Slurm, exports and submitted scripts.

**How it showed.** After its driver had moved, a list of work that the loop had shortened was long again. A driver that came back to a machine found a snapshot that the loop had deleted.

**Cause.** Any file that began with the point's contents was taken for a log. And a point said nothing of files that were made and removed since the loop began.

**Fix.** A point says which files were rewritten.

**What remains.** A driver that comes back to a machine still finds the files that its loop has removed elsewhere. In commit 4c9c93ad a point also held the folder's first names, and other old files were moved away.
That is held back, since the product was over its limit of size, and it takes two moves of one driver.

**Test.** `python/tests/test_own_folders.py`, where the second is expected to fail.
