# A resume refuses a link to a task's file

Found by an independent tester (a model), on tasks' files under faults.

**How it showed.** Tasks read `latest`, a link to `restart`, and later rewrite `restart`. A resume of the unchanged job says that `latest` has changed.

**Cause.** A link's path is noted with its target's contents, and a change to the target does not update that note.

**Fix.** None was built. A link's version should be its target's name, but stored exports name contents, and a target in an unwatched place is compared only through its link.

**Test.** `python/tests/test_resumed_links.py` is expected to fail.

**Since then,** [one rule for files](../one-rule-for-files.md) has ended what remained.
