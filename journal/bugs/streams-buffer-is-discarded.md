# A buffer that one partition's set-up call gave to `stdout` was discarded

**Found by** a developer (a model), in a review of the fix for [leaked tables](set-up-that-leaks.md), which caused it.

**How it showed.** One partition called `setvbuf(stdout, malloc(1 << 20), ...)`, and a later `printf` ended in a segmentation fault.

**Cause.** Only the first and the newest call's large blocks were kept, but this was neither's.

**Fix.** A block that is given to `setvbuf`, `setbuffer` or `setbuf` is never discarded.

**Test.** `test_nor_the_buffer_of_a_stream` in `python/tests/test_tables_of_set_up_calls.py`.

**Since then,** the change that caused this has been [held back](fixes-held-back.md#sharing-a-common-library-and-a-call-in-every-partition), which ends the bug.
