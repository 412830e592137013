# A rerun failed its job over a file that its earlier run had removed

**Who found it.** An independent tester (a model), on files.

**How it showed.** A script that kept its last three snapshots got `FileNotFoundError`. One that made a folder in each step got `FileExistsError`.

**Cause.** The repeated call found its work done, and the error was blamed on the job.

**Fix.** Drivers list the folders that they make and the names that they remove, with the moment. The same call at the same moment of a rerun or a resume succeeds. Other such errors in repeated steps, and failed programs, leave the job for a mended script.

**Cost.** An append of 8 bytes for each such call.

**What remains.** A program such as `gzip`, or a rename, still fails, and must be mended.

**Test.** The first three in `python/tests/test_repeated_steps.py`.
