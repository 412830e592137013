# Months as an output's times got wrong dates

**Found by** an independent tester (a model), on labelled data.

**How it showed.** Two months became 29 February.

**Cause.** NumPy's months have an average length, and only forcings refused them.

**Fix.** Outputs share that check.

**Cost.** None.

**Test.** `test_months_are_no_durations` in `python/tests/test_times.py`.
