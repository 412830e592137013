# A resume failed once the export's month was compressed

**Found by** an independent tester (a model), on labelled data.

**How it showed.** The unchanged script was told to put a complete file back as it was.

**Cause.** As in [the deleted files](resume-deletes-later-files.md): the records seemed to differ, and the file could not be cut.

**Fix.** The same digests.

**Cost.** A resume that really changes a part of that file still needs it.

**Test.** `test_complete_files_may_be_moved_or_compressed_before_a_resume` in `python/tests/test_resumed_outputs.py`.
