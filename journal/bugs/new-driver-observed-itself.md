# A driver waited for its own observer

**How it showed.** One of 1,500 generated programs that use files (seed 6420) stood still after its last step. Its driver still sent heartbeats, and its job still saved.

**Wrong guesses.** A worker outside the job had just been killed, so we looked for a race in fetches and commits, and took this for [the unexplained wait](new-suspension-tests-raced.md).
Neither had a part in it. The seed hung in all four of its reruns, which should have been the first thing to try.

**Cause.** Under `stencil run`, each use of a file is reported to a thread of the driver, which notes it under the lock of the job's trail.
Calls to the client hid their own uses, but the declaration of the checksum before a job's first fetch did not. If the script had just rewritten a file that it had read,
that call hashed the file while it held the lock, and reported this to the thread that needed the lock. A debugger showed both threads.
The handler that finishes a job as its process exits did not hide its uses either.

**Fix.** No caller has to remember. The locks of a Python job and of the process's uses are handed out only in a guard that hides the thread's uses while it lives (`Unobserved`, in `crates/python/src/files.rs`).

**Test.** `test_a_first_fetch_may_follow_the_rewrite_of_a_file` in `python/tests/test_driver_files.py`. It needs no fault, and hung before the fix.
