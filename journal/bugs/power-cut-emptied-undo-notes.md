# A power cut emptied the notes of a rollback

**Who found it.** An independent tester (a model), on power cuts.

**How it showed.** A replay added to a database that it should have removed, and gave 740 for 420.

**Cause.** Only copies of files were synced. A note that a path was absent was not, nor were the notes' folders, and an empty note counted as none.

**Fix.** Every note is synced with its folders before its change begins. An empty one is refused as damaged. A rollback syncs what it has put back before it deletes a note.

**Cost.** [The syncs](../syncing-files-of-tasks.md).

**Test.** `test_random_programs` in `python/root_tests/test_power_cuts_of_tasks.py`.
