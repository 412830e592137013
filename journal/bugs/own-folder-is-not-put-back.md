# A submitted script's folder held what its loop had shortened or removed

**Found by** an independent tester (a model), on Slurm, exports and submitted scripts.

**How it showed.** After its driver had moved, a list of work that the loop had shortened was long again. A driver that came back to a machine found a snapshot that the loop had deleted.

**Cause.** Any file that began with the point's contents was taken for a log. And a point said nothing of files that were made and removed since the loop began.

**Fix.** A point says which files were rewritten, and which names the folder had at first. Other files from before this driver are moved to `leftovers`.

**Cost.** A point holds eight bytes for each file of that folder.

**Test.** `python/tests/test_own_folders.py`.
