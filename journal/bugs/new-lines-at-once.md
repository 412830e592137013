# Tasks that write at once overwrite each other's lines

Reports: overwritten lines. **This is open.**

**How it shows.** Two partitions on two cores each write a line in each step to a file that is kept open with `"w"`. The job succeeds, and lines are missing.

**Cause.** The file is marked only after its first task, so both processes empty it. Each then writes at its own offset.

**Tried, and undone.** If the [opening had an exact name](new-misplaced-records.md), its process claimed the file, under a lock on the folder, as the cached function returned. Another that found the claim did not empty the file. Each write at the end then had `O_APPEND` for that one call, until any process sought. [Leaving the flag on had failed](new-overwritten-lines.md).
All lines arrived, but scripts that are right today went wrong, with no failure at all:

- A header that two tasks write at once outside the cached function came twice.
- A cached function that returned only the `write` method of an unbuffered file lost the file, since the replaced method did not keep it open.

A rollback to before two such openings also stopped emptying the file. Mode `"a"` avoids the old bug, so that was not the worse one.

**Tried for gzip, and undone.** Two processes share one gzip header, and their first streams spoil each other. Ending a stream as the function returns mended that. But it gave every such file a first stream without data, which is all that `zlib.decompress` reads.

**Tried for files in scratch, and undone.** Each file was marked as it was opened. The lines all arrived, but a file that two tasks each write whole and close was doubled. At its opening, nothing shows whether a file will be kept.

**Test.** `testing/known_issues/engine/two_cores_overwrite_a_file.py` shows it.
