# A temporary cluster's folder was open to the group

Reports: safety 9.

**How it showed.** With umask 002, another account swapped a machine's folder, and read the next checkpoint.

**Cause.** The folder's mode followed the umask.

**Fix.** It is made private, and `TMPDIR` must follow [the rule for data folders](safety-1-planted-data-folder.md).

**Test.** `test_a_temporary_cluster_is_private` in `python/root_tests/test_other_accounts.py`.
