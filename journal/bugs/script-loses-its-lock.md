# A script with a resumable loop lost its `lockf` lock

**Who found it.** An independent tester (a model), on the fixes of drivers.

**How it showed.** The lock was held before the loop, and gone in it.

**Cause.** A process loses its POSIX locks on a file when it closes any descriptor of that. Stencil opened and closed the script's files to hash, read and sync them.

**Fix.** Those uses go through `stencil_paths::Reading`, which puts its descriptor by for as long as the process has a lock on the file.

**Not chosen.** The script's own descriptor may be unable to read. A thread with its own table of descriptors needs `unshare`, which containers often forbid.

**Cost.** One more system call for each file that is read.

**Test.** The case `lock` in `python/tests/test_ordinary_loops.py`.
