# A day of NumPy's was written as infinitely many milliseconds

Found by an independent tester (a model), on labelled data.

**How it showed.** `out.write(np.datetime64("2000-01-02"))` gave `inf` on an axis in milliseconds.

**Cause.** xarray took the coarse type to seconds, and divided by zero.

**Fix.** Such times are made microseconds first.

**Test.** `test_a_whole_day_may_be_a_time_in_milliseconds`, in `python/tests/test_other_coordinates.py`.
