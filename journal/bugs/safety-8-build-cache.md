# A member of the group could plant code in the build cache

Reports: safety 8.

**How it showed.** With umask 002, another account replaced the cache's folder, and the user's next job ran its object file.

**Cause.** Only the last folder of the path was made private, and its owner was never checked.

**Fix.** The cache and the temporary folders of builds and checks follow [the rule for data folders](safety-1-planted-data-folder.md). A cache that breaks it is not used.

**Cost.** Such a user compiles everything at each build.

**Test.** `test_no_other_account_can_change_cached_objects` in `python/root_tests/test_other_accounts.py`.
