# A changing float costs seconds in a kernel that uses `is` (open)

Reports: new.

**How it shows.** A kernel that compares local variables with `is`, and captures 22,500 shared tuples, costs the driver 0.4 s for each change to a float. That is a regression, from the fix of [driver 22](driver-22-objects-change-on-the-way.md).

**Cause.** Any of its floats might be compared, so each change pickles it all again.

**Tried and undone.** The pickler counted the places of each float, and the bytes of one that had a single place were replaced, as in other kernels. That ended the delay, and no test of it failed.
But a wrong count would give a wrong answer with no error, and its review did not establish that the counts stay right. The bug costs only time, so it stays.

**Test.** `driver/is_with_many_shared_tuples` among the known issues.
