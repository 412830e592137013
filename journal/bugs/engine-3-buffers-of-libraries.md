# A killed worker lost what libraries had buffered

Reports: rest of engine 3.

**How it showed.** A kernel appended to a gzip file that it kept open. Its worker was killed after a checkpoint. The job succeeded, and the file could not be read.

**Cause.** Only the innermost buffers were flushed after a task. A compressed stream that is never ended also spoils whatever is appended to it.

**Fix.** After each task a host ends the stream of each gzip, bzip2 or xz file that has new data, and syncs the files of `netCDF4` and `h5py` (`_hosting/open_files.py`).
A worker flushes the C++ streams that it finds in a library's static variables (`native/streams.rs`). Files that a task closes itself are as they were, and so are tar archives, since `tarfile` may read only one stream.
A file that Python opened with `"w"` and kept open was emptied by each new process. It now gets an extended attribute with its job's random number, and that job's next process goes on at its end.

**Cost.** Such a file is compressed task by task, at the default level after the first, so it may be much larger. A host that has one, or has imported those packages, lists its descriptors after each task, and searches its heap when they are new.

**What remains.** The mark needs extended attributes, and [does not outlast a resume](engine-3-resume-empties-a-file.md), which makes a new job. C and Fortran are not told their job, and neither they nor NetCDF can go on at the end of a file that they believe to be new and seek in.
Nothing lists the buffers of compiled libraries, or C++ streams on the heap or in a stripped library. A reader that stops after one compressed stream, as `zlib.decompress` does, sees only the first task.

**Test.** `test_buffers_of_libraries_hold_no_finished_task`, `test_a_file_that_stays_open_is_emptied_once_in_each_job` and `test_an_archive_that_stays_open_has_one_stream`, in `python/tests/test_open_files.py`. `h5py` was tried by hand.