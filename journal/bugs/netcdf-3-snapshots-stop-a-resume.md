# Tasks that write NetCDF-3 snapshots cannot be resumed over later ones

**Found by** an independent tester (a model), on resumes of jobs that had gone beyond their export.

**How it shows.** A kernel makes a new NetCDF-3 file in each step. The resume fails with "tasks have updated `out/8c.nc`". Remove the snapshots from after the export, and resume again.

**Cause.** NetCDF's library opens a file for reading before it empties it. Over a snapshot from after the export, that looks like [an update](resume-repeats-a-later-update.md). Only HDF5 files are excused. To excuse this format too would let every real update of such a file through.

**What failed.** The library opens a file once to make it anew, and three times to read it. So a task was excused if the exported job had made the file after the export, the task opened it once and then emptied it, and it ended with the bytes that it had. That was built, and the tester's jobs resumed. But SciPy reads with one opening. A kernel that adds a file's number to a field of zeros and saves the sum met every condition, and was no longer refused. A refusal is better than a wrong answer, so the change was taken out.

**Left to try.** The library empties the file with `O_RDWR`, and Python's `open(path, "wb")` with `O_WRONLY`. The observer is not told which.

**Test.** `test_netcdf_3_snapshots_are_made_again` in `python/tests/test_changes_after_exports.py` is expected to fail. `test_an_update_of_a_netcdf_3_file_is_not_repeated` holds what a fix must still refuse.
