# A late set-up call's change to allocated memory was lost

**Found by** an independent tester (a model), on the core.

**How it showed.** A script set an allocatable array in each step, and a tile then moved. It gave 9696 for 9720.

**Cause.** From the 129th on, such a launch is no set-up call, and is refused if it changes anything. That test saw only static variables.

**Fix.** It now hashes thread-local variables too, and the blocks that set-up code has allocated. It misses those of an installed library, and those from C++'s `new` if the library also uses strings or streams that might free them.

**Cost.** Each task of such a launch reads all of its library's tables.

**Test.** `test_a_late_change_to_allocated_memory_is_refused` in `python/tests/test_later_copies.py`.
