# A resume's `start` became the bound of a mean that began earlier

**Found by** an independent tester (a model), on labelled data.

**How it showed.** The mean of days 0 to 180 had the bounds 22 and 180.

**Cause.** The bound came from the present script, and the sums from the export.

**Fix.** The manifest keeps the `start` of the script that made the store.

**Cost.** None.

**Test.** `test_the_first_mean_keeps_its_start` in `python/tests/test_resumed_outputs.py`.
