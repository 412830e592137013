# Some spellings of a reference time lost their hour

**Found by** an independent tester (a model), on labelled data.

**How it showed.** `hours since 2000-01-01 12` was 12 hours off from xarray.

**Cause.** cftime drops what it cannot parse.

**Fix.** Any spelling but the plain one is read by xarray. That alone was not enough: xarray drops `EST`, `noon`, and a bare hour in other calendars. So the result must also account for all of the text.

**Cost.** Such units are refused.

**Test.** `test_a_reference_time_keeps_its_hour` in `python/tests/test_times.py`.
