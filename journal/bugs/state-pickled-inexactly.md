# An object's own pickling lost a part of the state

Found by the project's own review, and shown by an independent tester (a model), on drivers.

**How it showed.** A clock whose `__reduce__` left its time out ended at about 300 in place of 600.

**Cause.** The trial of a point asked only whether it loads.

**Fix.** The trial also compares the numbers and arrays of each object that pickles itself with those of a copy. If they differ, there is no point.

**What remains.** An attribute that comes back as None is taken for a cache, and strings and dictionaries are not compared.

**Cost.** One more copy of such objects, in the trial's process.

**Test.** `test_a_count_is_saved_or_repeated` in `python/tests/test_restored_variables.py`.
