# A killed worker lost what C had written to a classic NetCDF file

Reports: rest of engine 3.

**How it showed.** A C kernel kept a classic NetCDF file open, and wrote a value in each step. Its worker was killed after a checkpoint. The job succeeded, and the file lacked the earlier steps.

**Cause.** NetCDF has a buffer of its own, which nothing flushed.

**Fix.** After each task, an instance calls `nc_sync` for each classic file that its own copy of NetCDF has open for writing (`native/netcdf.rs`). A classic file that is being defined refuses that, and is unchanged.
NetCDF is not safe for threads. So this is done only if it is shipped with the kernels, and they neither import anything that starts threads nor link to another installed library, which might.

**Cost.** A few calls in each task for each open file, and up to two writes for each that has changed. A kernel that appends at the file's count of records now has those of undone tasks twice, as with Python's `netCDF4`.

**What remains.** Files of NetCDF-4, the system's own NetCDF, and kernels that may have threads. [Syncing each of those broke scripts that are right today](engine-3-buffers-of-libraries.md). A file that several copies keep open, as on several cores, still loses records. Fortran's interface to NetCDF was not tested.

**Test.** `test_a_classic_netcdf_file_of_c_holds_each_finished_task`, in `python/tests/test_open_files.py`. `killed_worker_loses_buffered_output.py`, with `netcdf` and `netcdf shared`, shows what remains.
