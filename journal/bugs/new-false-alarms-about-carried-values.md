# Sound loops were said to carry a value

Reports: new, from the fixes of driver 13 and 15.

**How it showed.** A `repeat` block that stored a result in a dictionary was refused if any code in its reach called `get`, even `variable.get()`. So was one that set an attribute which it probed on another object, or that read a file after `seek`. A resumable loop lost its restart points under a manager that logs an error and raises it again, under one that passes on another's `__exit__`, under `suppress(KeyboardInterrupt)`, and if it read an opened `.npz`. After a traced block, `coverage` lost lines of the callers.

**Cause.** Those rules went by a name alone, and took each `except` to swallow. The outer tracer heard functions return that it had not heard begin.

**Fix.** Such a read counts only if its object, and its key if that is constant, may be the ones that changed. A manager swallows only if a handler can reach its end. Archives that are open for reading carry nothing. The outer tracer is told of the calls that it missed.

**Cost.** The place in a file is not watched in a block that calls `seek`. Watching the global generators makes each block cost the driver about 0.4 ms instead of 0.1, as measured on a busy machine. A debugger and `coverage` still see nothing within a traced block.

**Test.** `test_state_that_the_workers_cannot_carry_is_refused` and `test_and_tells_it_of_each_call_that_it_will_see_return` in `python/tests/test_repeat.py`; `test_nor_do_those_of_a_block_that_passes_errors_on` and `test_an_opened_archive_may_be_read` in `python/tests/test_restart.py`.
