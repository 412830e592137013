# Hourly records in days since the year 1 missed their hours

**Found by** an independent tester (a model), on labelled data.

**How it showed.** It was a tester's lead: `method="previous"` took the record before at a third of the hours.

**Cause.** A double cannot hold those hours, and converting to the script's units kept the error of microseconds.

**Fix.** A time within its own rounding of a whole second counts as that second.

**Cost.** Interpolated values of such files change in their last digits.

**Test.** `test_records_at_whole_hours_stay_there_in_other_units` in `python/tests/test_times.py`.
