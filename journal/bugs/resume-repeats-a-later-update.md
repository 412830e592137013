# A resume repeated tasks' updates of a file that they first used after the export

**Found by** an independent tester (a model), on Slurm and exports.

**How it showed.** Tasks added to a small file from step 40 on. The job was exported at step 8, and went on to step 50. Its resume exited with 0, and gave 2303 for 1705.

**Cause.** An export names only the files that have been used so far, and only the driver's later changes left a mark.

**Fix.** The controllers tell the driver what tasks found in a file before they first changed it. The driver keeps that in a mark beside the file, which outlasts the job. A resumed job fails if its tasks update that file from another version. So it does if they update a result of the export that has changed since.

**What failed.** An independent tester (a model) found a kernel refused that only made a new NetCDF file in each step. HDF5 opens a file for reading before it empties it, which looks like an update. Files in that format were left out, so a real update of one went unnoticed, until [those calls were known](netcdf-3-snapshots-stop-a-resume.md).

**Cost.** A driver syncs a mark for each of the first 256 such files.

**What remains.** The job fails only after one more update, and nothing holds the version to put back. [Tasks now leave the mark](update-that-no-driver-heard-of.md) themselves.

**Test.** `test_one_that_tasks_first_used_after_the_export_is_not_updated_twice` in `python/tests/test_files_in_exports.py`.
