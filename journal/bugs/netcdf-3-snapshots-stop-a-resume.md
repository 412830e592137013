# Tasks that wrote NetCDF-3 snapshots could not be resumed over later ones

**Found by** an independent tester (a model), on resumes of jobs that had gone beyond their export.

**How it showed.** A kernel made a new NetCDF-3 file in each step. The resume failed with "tasks have updated `out/8c.nc`".

**Cause.** NetCDF has HDF5 read the old file's signature before it empties it. Over a snapshot from after the export, that looked like [an update](resume-repeats-a-later-update.md). HDF5 files were excused by their first bytes, which let their real updates through.

**What failed.** The library opens a file once to make it anew, and three times to read it. So a task was excused if it opened the file once and then emptied it, and it ended with the bytes that it had.
But SciPy reads with one opening, and a kernel that added a file's number to a field of zeros met every condition.

**Fix.** The preloaded library replaces `nc_create` and `H5Fcreate`. Unless the call is exclusive, its opening of the old file is no use of that, since the caller gets nothing of it.
The excuse for HDF5 files is gone, and so is a like one in the driver. A repeated update of such a file, which gave a wrong answer with exit code 0, is now refused.

**What remains.** A copy of either library that is linked statically, with its symbols hidden, still seems to read the file. Remove its snapshots from after the export before you resume.

**Tests.** `test_netcdf_3_snapshots_are_made_again` and the two after it, in `python/tests/test_changes_after_exports.py`; and `python/tests/test_netcdf_creation.py`.
