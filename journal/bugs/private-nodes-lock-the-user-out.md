# Nodes of another account under umask 077 made results that their user could not read

**Who found it.** An independent tester (a model), on these fixes.

**How it showed.** An export succeeded, and its resume got "Permission denied".

**Cause.** Such nodes keep their own umask, and admitted the user only if the user's was the stricter.

**Fix.** They also do so if their own would shut the user out.

**Test.** `test_results_follow_the_umask_on_nodes_of_another_account` in `python/root_tests/test_leaks.py`.
