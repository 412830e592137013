# A set-up call that skipped a line ran for each tile

**Found by** an independent tester (a model), on the core.

**How it showed.** Three set-up calls opened a file, skipped its header and read a constant. On nine tiles, the sound job was refused.

**Cause.** A call that changes no variable runs in every partition, and a unit's position lies in Fortran's run-time library.

**Fix.** Units are asked for their positions before and after the call. Watching the run-time library's memory would not do, since printing changes that too. Going by what the library imports [lost files](call-skipped-in-some-partitions.md). A call that only advances Fortran's generator was [fixed later](set-up-call-that-only-draws.md).

**Test.** `test_a_call_that_only_skips_a_line_is_made_once` in `python/tests/test_later_copies.py`.
