# A fused task showed land through `halo` on a grid with one axis

Reports: engine 1.

**How it showed.** Two ordinary C kernels on automatic tiles gave wrong sea cells beside islands, with no fault and no error.

**Cause.** `StoredLand::hide` hid only the runs of land that start in a band. With one axis, a run reaches across several bands.

**Fix.** Each run is clipped to the band.

**Test.** `test_land_that_spans_several_bands_of_one_axis_is_hidden` in `python/tests/test_fusion.py`.
