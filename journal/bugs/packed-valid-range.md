# A packed file's valid range masked a whole output

**Found by** an independent tester (a model), on labelled data.

**How it showed.** netCDF4 read no item of it.

**Cause.** xarray leaves the range in packed units, and fields kept it.

**Fix.** It is dropped if the array's encoding is packed, or if a field of floats has it as short integers. In the same change, attributes that are not finite stay numbers in NetCDF, and a field that is named like an axis no longer costs that axis its coordinate.

**Cost.** None.

**Test.** `test_an_output_keeps_attributes_and_coordinates_usable` in `python/tests/test_places.py`.
