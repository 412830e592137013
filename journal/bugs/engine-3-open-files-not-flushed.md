# What kernels wrote to files that they kept open was lost

Reports: engine 3.

**How it showed.** C, Fortran and Python kernels each opened a file once, and added a line at each step. The job succeeded, and the files were empty.

**Cause.** Nothing flushed them. A Python host was killed when its job ended, and so was a worker that had run a library.

**Fix.** Flushing at the end would not do, since a killed worker also loses lines from before its checkpoint, which are never written again. So files are flushed after each task:
those of Python's `open`, and C's streams and Fortran's units in a copy of a library that has opened a file for writing.
When the job ends, an idle host closes its files and empties its caches, which completes compressed and NetCDF files, and libraries that open files are unloaded, which closes C++ streams.
A local cluster waits for its hosts to do so.

**Cost.** A write for each task that has left something in a buffer. A host may outlive its job by as long as that takes, up to 10 s.

**What remains.** Buffers that belong to another library have [a file of their own](engine-3-buffers-of-libraries.md).

**Test.** `python/tests/test_open_files.py`.
