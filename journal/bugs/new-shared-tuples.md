# A changing float cost seconds in a kernel that uses `is`

Reports: new.

**How it showed.** A kernel that compared local variables with `is`, and captured 22,500 shared tuples, cost the driver 0.4 s for each change to a float. That was a regression, from the fix of [driver 22](driver-22-objects-change-on-the-way.md).

**Cause.** Any of its floats might be compared, so each change pickled it all again.

**Fix.** The float's bytes are replaced, as in other kernels, if the old and the new one are each in only that place. `is` then gives what it gave before.

**Cost.** The pickler counts the floats of such a kernel, at about 0.5 microseconds and 80 bytes for each. A float that is in several places still takes a new snapshot.

**Test.** `test_a_compared_float_that_is_in_one_place_changes_without_a_new_snapshot` in `python/tests/test_captured_objects.py`.
