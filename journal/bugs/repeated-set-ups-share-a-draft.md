# Two hosts that repeated a set-up call at once made the same draft

**Found by** a model, when `test_it_may_rename_a_draft_on_another_file_system` failed on a busy host.

**How it showed.** A set-up call wrote `draft` and renamed it. The job failed with "No such file or directory".

**Cause,** from reading. A repeated call makes a real file if none has that name, and a private one otherwise. Two hosts both found none, and one renamed the other's.

**Fix.** A call first binds an abstract socket that is named after the path. If another has it, the file is private. Nobody waits, and a killed process leaves no claim.

Another machine does not see that socket. A model showed it with two nodes in network namespaces of their own: 4 of 4 jobs failed. So a call also locks a hidden file beside the path, and removes that when it ends. A killed process can leave the file, but not the lock.

**What remains.** On a file system whose locks do not reach other machines, only the socket protects.

**Test.** `only_one_of_two_calls_at_a_time_makes_the_real_file` in `crates/kernels/src/files/repeat.rs`, and the test in `claim.rs` beside it.
