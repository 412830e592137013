# A set-up call that skipped a line ran for each tile

**Found by** an independent tester (a model), on the core.

**How it showed.** Three set-up calls opened a file, skipped its header and read a constant. On nine tiles, the sound job was refused.

**Cause.** A call that changes no variable runs in every partition, and a unit's position lies in Fortran's run-time library.

**Fix.** In a library that reads units or descriptors, or draws from Fortran's generator, a call is made once in each copy unless it writes a file. Watching the run-time library's memory would not do, since printing changes that too.

**Cost.** Such a library's call that only prints does so once for each core, and not for each tile.

**Test.** `test_a_call_that_only_skips_a_line_is_made_once` in `python/tests/test_later_copies.py`.
