# A launch with numbers alone was skipped in some partitions

**Found by** an independent tester (a model), on the fixes for set-up calls and statics.

**How it showed.** A kernel wrote a file in just one partition. Of eight such launches, six or seven wrote nothing, with no error.

**Cause.** A call that may have set something was made once in each copy. A first fix compared the library's memory, but still guessed for one that had allocated, and took a file's name in a module variable for a constant.

**Fix.** Whether a call sets something, and whether it differs between partitions, are separate questions. The second has an exact answer: the partition's number lies alone on a page, and Linux says whether the call touched that. If it did, every partition makes the call.
What it set is undone in between, so that `allocate` or `g = 2 * g` acts once. A call that cannot be undone, since it frees an older block or moves a unit, runs in a spare copy.
So does any in a library that may hold what its memory does not show, such as a `FILE`, a mapping or blocks that are not tracked. At first those were taken to be undone, and an independent tester (a model) found that the call then took effect once for each partition.
Spare copies for every call would have repeated all earlier calls and their prints, and leaked the tables of libraries that link to NetCDF.
Only a call that sets something, and cannot tell partitions apart, is made once in each copy.

**Cost.** A core holds a second copy of the library's tables during a set-up call. A call that reads its partition's number, if only to print in the first, runs for each partition. In a library that links to NetCDF, each of those runs loads a spare copy, unless it is the library's first set-up. Their tables [leaked at first](set-up-that-leaks.md).

**Test.** `python/tests/test_launches_with_numbers.py`, and `test_a_call_that_sets_nothing_runs_in_every_partition` in `python/tests/test_sound_libraries.py`.

**Now open again.** This fix is [held back](fixes-held-back.md#sharing-a-common-library-and-a-call-in-every-partition), and its tests are expected failures.
