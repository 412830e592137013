# A periodic forcing took the record before the right one

Found by an independent tester (a model), on labelled data.

**How it showed.** With `method="previous"` and hourly records in days, every third hour after the first cycle got the hour before.

**Cause.** Taking whole periods off a time left it a rounding error short of its record.

**Fix.** That method, which jumps at each record, adds four units of the time's last place first. The others keep their bits.

**Test.** `test_a_periodic_forcing_takes_the_record_of_the_very_hour`, in `python/tests/test_other_coordinates.py`.
