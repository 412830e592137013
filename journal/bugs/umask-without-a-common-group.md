# Nodes that shared no group with the user ignored that user's umask

**Who found it.** An independent tester (a model), by reading [the first fix](files-followed-the-nodes-umask.md).

**How it showed.** Under umask 077, a third account could read the job's export and its tasks' files.

**Cause.** No mode lets the user in and keeps others out, if the owner is a third party.

**Fix.** Such a node admits the user with a POSIX access list, and then shuts others out. It does so to an export's folder while that is empty, and to a task's files as the task ends.

**What remains.** A task's file is open until its task ends, and files of MPI ranks and submitted scripts stay open. Adopting the user's umask at once would close those gaps. But every file that then missed its list, as on a file system with none, would be lost to its own user.

**Cost.** Two more system calls for each such file.

**Test.** `test_results_follow_the_umask_on_nodes_of_another_account` in `python/root_tests/test_leaks.py`. `testing/known_issues/security/nodes_file_ignores_the_umask.py` is expected to fail.
