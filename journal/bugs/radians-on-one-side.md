# Places in radians were refused if only one side said so

Found by an independent tester (a model), on fixes to labelled data.

**How it showed.** Two arrays had the same `ulon` and `ulat` in radians, and only one had `units`. The second was refused. 82057b98 takes it.

**Cause.** `orient` in `_io/auxiliary.py` turned each side into degrees by its own attribute.

**Fix.** A side with no units is read like its counterpart, unless its numbers are over eight times as large, as degrees would be. A fixed limit of 2π would have taken a small region near the equator for radians.

**Test.** `python/tests/test_places_in_radians.py`.
