# Restart points skipped steps whose output was still in buffers

Found by an independent tester (a model), on drivers, and by another on Slurm.

**How it showed.** An open CSV or NetCDF file kept 20 to 24 of 60 rows across a rerun. Each Slurm allocation lost its printed lines. So did SQLite's open transactions, and threads that saved snapshots.

**Cause.** A point was allowed unless a variable had changed. Nothing asked whether the steps' output had left the process.

**Fix.** Each descriptor that can write needs an owner that can be flushed, or there is no point (`_state/buffers.py`). Threads, pools and programs must have finished the work of earlier steps (`_state/background.py`). A dataset that the script makes only if it is missing keeps its points; a new driver that makes it anew is refused.

**What failed.** gfortran's `flush` with no unit skips the negative numbers that `newunit` gives. Scanning the numbers with `fnum` crashed on a unit that internal I/O had left. Units are now found by `inquire` on the file.

**What remains.** A thread from before the loop is followed only if it takes its work from a queue. A program that a shell leaves in the background is not seen.

**Cost.** A search of the heap whenever the set of open files changes. Scripts with compressed streams or unknown writers open make no points.

**Test.** `test_open_files_are_flushed_and_keep_the_points` and the two after it in `python/tests/test_skipped_effects.py`.
