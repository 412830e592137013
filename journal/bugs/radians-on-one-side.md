# Places in radians are refused if only one side says so (open)

Found by an independent tester (a model), on fixes to labelled data.

**How it showed.** Two arrays had the same `ulon` and `ulat` in radians, and only one had `units`. The second was refused. 82057b98 takes it.

**Cause.** `orient` in `_io/auxiliary.py` turns each side into degrees by its own attribute. That came with the fix of a silent wrong answer, an array that was read upside down, so it has not been undone.

**Fix.** None was built. A side with no units should be read like its counterpart.

**Test.** `python/tests/test_places_in_radians.py` is expected to fail.
