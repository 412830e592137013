# A rollback damaged a `shelve`

**Who found it.** An independent tester (a model), on users' files.

**How it showed.** After a kill, the job failed with `EOFError`.

**Cause.** `dbm.dumb` appends to its index and then rewrites it. The copy was made only at the rewrite, so it held the appended entry.

**Fix.** [Each task notes the bytes that it adds](../undoing-appends.md), and a rollback cuts them off after it has put the copy back.

**Cost.** [The syncs](../syncing-files-of-tasks.md).

**Test.** `test_a_file_that_is_added_to_and_then_rewritten_is_put_back` in `python/tests/test_rollback_of_files.py`. The programs of `python/tests/test_file_histories.py` use a shelf.
