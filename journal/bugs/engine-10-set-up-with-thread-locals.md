# A set-up call that set only thread-local variables was repeated

Report: engine 10.

**How it showed.** A set-up call that allocates a `threadprivate` array ran twice in one copy, and failed the job.

**Cause.** Only static memory was watched, so the call passed for one that only prints, and those run in every partition.

**Fix.** The calling thread's own variables are watched too. Counting every library that has such variables would have stopped its printing calls from running in each partition.

**Cost.** None.

**Test.** `test_a_set_up_call_that_sets_only_thread_local_variables_is_made_once`, in `python/tests/test_native_state.py`.
