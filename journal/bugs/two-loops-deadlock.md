# Two loops in two threads could deadlock as they began

**Found by** the project's own tests, after the fixes for restart points.

**How it showed.** A test hung in 3 of 20 runs.

**Cause.** One thread held the C library's lock on its streams, and lost the interpreter's to another, which then waited for the first.

**Fix.** A Python lock lets one thread at a time list the streams.

**Test.** `test_jobs_in_a_pool_of_threads_do_not_hold_up_each_others_points` in `python/tests/test_skipped_effects.py`.

**Two more races** showed in a full run. CPython 3.11's `ast.parse` failed when both loops called it at once, so they now take turns. And the listing of a driver's open files failed if another thread closed one meanwhile, so that one is now skipped.
