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

Each copy of NetCDF that keeps a file open has its own count of records and its own buffer, and so writes over the others' records, with no failure (`copies_of_netcdf_overwrite_records.py`). On two cores, a partition's own file was wrong in five runs of six, and as often with a sync after each task. [Three ways to mend that were tried](engine-3-copies-of-netcdf.md).

**Tried, and undone.** Each of these but the one for Fortran made its case in `killed_worker_loses_buffered_output.py` hold. Each broke a script that is right today. So did [places and lengths in checkpoints](new-misplaced-records.md).

- *No extended attributes.* The marks were hidden links beside the file. A kernel that counted the folder's entries gave 2 in place of 1, and the links outlasted the job. After a worker was killed, a table that is written on opening [came twice](new-repeated-header.md), and its size was 10 in place of 5. Keeping the marks elsewhere would mend only the first two.
- *C and Fortran.* A file that `fopen` or `open` had emptied, and that stayed open, was marked, and the next process went on at its end. The mark did not yet name the job. The table came twice here too. Fortran keeps an offset of its own, and its file of steps 0 to 5 held 0, 4 and 5.
- *C++ streams on the heap.* Each buffer that was opened for writing was noted, and flushed after each task while its first word showed it to be alive. A stream that had been moved into a vector was still lost. One that a thread of the kernel's was writing to was damaged in three runs of three, since streams have no lock.
- *NetCDF in C.* `nc_sync` was called for each open file after each task. That also commits a file's definitions, so a kernel that defined a variable in one task and set its compression in the next failed with `NC_ELATEDEF`.
- *NetCDF in C, but for files that are being defined.* No public function tells that of a NetCDF-4 file, so the flag was found in the library's own record. That mended the case above, and kept all steps in each format. But a sync of NetCDF-4 takes several writes. A worker that was killed at each of the first twelve, before any checkpoint, left the file unreadable seven times, and the job failed. Today that kernel runs the risk only as it closes the file, and not in every task. With a large compressed chunk, the job also took three times as long.
- *Only classic files, of a NetCDF that is shipped with kernels that start no threads.* A kernel that writes at the file's count of records, and whose worker was killed before any checkpoint, left 0, 1, 2, 3, 3, 4, 5 where it leaves 0 to 5 today. And NetCDF's own parts, which may start threads, were told from the user's by name. So a user's `libnetcdf_writer` with a thread got misplaced values in two runs of three, with no failure, and failed in the third.
- *NetCDF that several cores share,* as they do the system's. It is not safe for threads. A kernel that guards it with a lock of its own, and is right today, crashed or failed in two runs of two, since the sync is outside that lock. A thread that the kernel had started, through C11 or GLib, was harmed in the same way even in a copy of its own.

**Test.** `test_buffers_of_libraries_hold_no_finished_task`, `test_a_file_that_stays_open_is_emptied_once_in_each_job` and `test_an_archive_that_stays_open_has_one_stream`, in `python/tests/test_open_files.py`. `h5py` was tried by hand.