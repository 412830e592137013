# A data folder that was made beforehand exposed jobs

Reports: safety 5.

**How it showed.** After a plain `mkdir`, any account could read checkpoints and the controllers' log.

**Cause.** Only a folder that Stencil made itself was private.

**Fix.** An empty folder, or one that Stencil has used before, is made private. One with other files is refused until it is, since it may be a folder that others need.

**Test.** `test_a_data_folder_that_was_made_beforehand_becomes_private` in `python/root_tests/test_other_accounts.py`.
