# A rerun was refused for a log that had rolled over

**Who found it.** An independent tester (a model), on the fixes of drivers.

**How it showed.** It was told that the log lacked the lines of skipped steps. If the log rolled over in the repeated steps too, the rerun lost its job inside the logger.

**Cause.** A shorter log was taken for one that had been left behind. The renaming of the older logs counted as a read of files that were ahead.

**Fix.** A log is whole if another name beside it has its inode and length, or if its handler has rotated it since the point. What a handler renames as it rolls over is not compared.

**What remains.** Such a log repeats lines.

**Test.** The cases of rotations in `python/tests/test_ordinary_loops.py`.
