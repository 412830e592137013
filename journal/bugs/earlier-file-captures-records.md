# A time that went back captured later records

**Found by** an independent tester (a model), on labelled data.

**How it showed.** Days 400, 10, 401 and 402 put the last three into the earlier year's file.

**Cause.** Any new period began a file.

**Fix.** Only a later one does.

**Cost.** None.

**Test.** `test_a_time_that_goes_back_captures_no_later_records` in `python/tests/test_times.py`.
