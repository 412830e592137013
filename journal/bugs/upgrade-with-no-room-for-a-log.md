# An upgrade with no room for a second log shut the earlier release out

**Who found it.** An independent tester (a model), on these fixes.

**How it showed.** With 40 MiB free, the new controller exited for lack of space, and the earlier one then refused the folder's format.

**Cause.** The format was raised before the log's encrypted copy was made.

**Fix.** It is raised between the copy and its rename, and the error says what the room is for.

**Test.** `test_a_copy_that_fails_leaves_the_folder_to_the_earlier_release` in `python/tests/test_encrypted_log.py`.
