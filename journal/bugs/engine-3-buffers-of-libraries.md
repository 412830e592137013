# A killed worker lost what libraries had buffered

Reports: rest of engine 3.

**How it showed.** A kernel appended to a gzip file that it kept open. Its worker was killed after a checkpoint. The job succeeded, and the file could not be read.

**Cause.** Only the innermost buffers were flushed after a task. A compressed stream that is never ended also spoils whatever is appended to it.

**Fix.** After each task a host ends the stream of each gzip, bzip2 or xz file that has new data, and syncs the files of `netCDF4` and `h5py` (`_hosting/open_files.py`).
A worker flushes the C++ streams that it finds in a library's static variables (`native/streams.rs`). Files that a task closes itself are as they were.

**Cost.** Such a file is compressed task by task, at the default level after the first, so it may be much larger. A host that has one, or has imported those packages, lists its descriptors after each task, and searches its heap when they are new.

**What remains.** A file that is opened with `"w"` is emptied by each new process, which cannot tell this job's lines from an earlier run's. Nothing lists the buffers of compiled libraries, or C++ streams on the heap or in a stripped library.

**Test.** `test_buffers_of_libraries_hold_no_finished_task`, in `python/tests/test_open_files.py`. No test covers `h5py`.
