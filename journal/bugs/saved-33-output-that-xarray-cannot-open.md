# Some outputs were written to the end, and xarray could not open them

Reports: saved 33, grids 10.

**How it showed.** It took a backslash in a field's name, a `_FillValue` on floats, an axis called `time` or `bounds`, or `levels` that cut an axis in only some fields.

**Cause.** Names and axes were checked too little, and before levels were chosen. xarray wants a float's `_FillValue` in base 64.

**Fix.** That attribute is encoded. The others are refused at once, with the remedy.

**Test.** `test_xarray_opens_an_output_with_a_fill_value` and `test_an_output_that_xarray_could_not_open_is_refused`, in `python/tests/test_output_owners.py`.
