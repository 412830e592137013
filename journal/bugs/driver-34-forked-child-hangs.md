# A forked child that used its parent's job hung

Reports: driver 34.

**How it showed.** A `multiprocessing.Process` that called `fetch` never returned, and nor did a child of `os.fork` that left the `with`
block.

**Cause.** The child waited for a background thread that it did not have.

**Fix.** A job refuses every call from another process, and says what to do. In a child, the end of the block does nothing and the job is
never dropped, since that would wait for threads too, and free memory that the parent uses.

**Cost.** Each call asks the system for the id of its process.

**Test.** `test_a_forked_child_is_refused_its_parents_job_and_does_not_harm_it`.
