# A duration of over 292,000 years was written as a wrong time

Found by an independent tester (a model), on outputs.

**How it showed.** `write(np.timedelta64(146_000_000, "D"))` stored -67503982.33 days. A duration with no unit was taken for microseconds.

**Cause.** Durations are made microseconds for xarray, and NumPy does not report an overflow.

**Fix.** One that does not fit is counted in its own unit, which is then converted. One with no unit is refused, unless it is zero.

**Test.** `test_a_duration_may_be_too_long_for_microseconds`, in `python/tests/test_other_coordinates.py`.
