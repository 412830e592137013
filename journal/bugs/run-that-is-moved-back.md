# A run that was moved away and back was judged by its first export

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A run was exported in `a`, moved to `b`, resumed, exported and moved back. That resume was refused, since `a/log` was said to hold some lines twice.

**Cause.** A [moved export](resume-in-a-copied-folder.md) names each file in both places, and later exports inherit both. A path that had lines already kept them, however old.

**Fix.** Such a path keeps its lines only if they describe the file that is there. Otherwise it takes those of the file that has moved there.
The moved lines cannot always win, since a script with full paths goes on writing in the first folder, wherever its export lies.

**Test.** `test_a_run_may_come_back_to_its_first_folder`, in `python/tests/test_moved_exports.py`.
