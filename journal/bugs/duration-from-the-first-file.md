# A duration counted from whichever forcing file came first

**Found by** an independent tester (a model), on labelled data.

**How it showed.** Ten days meant day 10 or day 375.

**Cause.** Only numbers were refused if the files' units differed.

**Fix.** Durations are too, if the files count from different dates.

**Cost.** None.

**Test.** `test_a_duration_needs_one_date_to_count_from` in `python/tests/test_times.py`.
