# A task's call on a file failed with no fault

Reports: new, from an audit of `laden` jobs.

**How it showed.** A kernel's `os.rename` raised `ConnectionResetError`, and its job failed. None of its workers had been harmed.

**Cause.** Each call on a path asks the observer, which answers and closes the connection. On a `SOCK_SEQPACKET` socket, a read can return
the end although the answer is waiting. A small program showed that twice in 1,378,194 exchanges, and a second read gave the answer both times.
We infer that this is what the job met. In a driver, where the observer is not required, the call would have gone on without its answer.

**Fix.** The library reads once more after the end.

**Cost.** None while the observer lives.

**Test.** `test_an_answer_is_read_although_linux_reports_the_end_before_it` in `python/tests/test_noted_paths.py`, where `strace` injects the early end.
