# Tasks that wrote at once overwrote each other's lines

Reports: overwritten lines.

**How it showed.** Two partitions on two cores each wrote a line in each step to a file that a cached function had opened with `"w"`. The job succeeded, and lines were missing.

**Cause.** The file was marked only after its first task, so both processes emptied it. Each then wrote at its own offset.

**Fix.** If the [opening has an exact name](new-misplaced-records.md), its process claims the file as the cached function returns. Another that finds that claim does not empty the file. It writes the header over the first copy, and then goes to the end.
A short lock on the folder orders claims and emptyings. Each write at the end then has `O_APPEND`, for that one call. [Leaving the flag on had failed](new-overwritten-lines.md). The first `seek` in any process ends this for all.

**Cost.** Up to seven more system calls for each write that reaches such a file. A cached function runs under a profile hook from its `open` until it returns, which slows its Python calls, and its file is flushed then.
If two tasks at once write a header *outside* the cached function, it now comes twice, as with mode `"a"`. Before, one copy overwrote the other. A file that two tasks opened at once is no longer emptied by a rollback to before them, so their lines come twice, as the kernel contract allows.

**Tried for gzip, and undone.** Two processes share one gzip header, and their first streams spoil each other. Ending a stream as the function returns mended that. But it gave every such file a first stream without data, which is all that `zlib.decompress` reads.

**Tried for files in scratch, and undone.** Each file was marked as it was opened. The lines all arrived, but a file that two tasks each write whole and close was doubled. At its opening, nothing shows whether a file will be kept.

**What remains.** Files that a library such as `gzip` opens, files with mode `"w+"` or without an exact name, and those in which a task has sought. `O_APPEND` is not atomic between the clients of NFS.

**Test.** `test_tasks_that_open_and_write_at_once_lose_no_line` and the one after it, in `python/tests/test_open_files.py`. `testing/known_issues/engine/two_cores_overwrite_a_file.py` shows what remains.
