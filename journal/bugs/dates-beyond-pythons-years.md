# A NumPy date of the year 0 was taken for a number

**Found by** an independent tester (a model), on labelled data.

**How it showed.** 1 March gave day 125 of a climatology.

**Cause.** `item()` gives an integer outside Python's years.

**Fix.** The date's parts come from NumPy.

**Cost.** None.

**Test.** `test_numpys_dates_may_lie_beyond_pythons` in `python/tests/test_times.py`.
