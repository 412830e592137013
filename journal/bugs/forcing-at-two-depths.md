# A forcing interpolated between files of different depths

Found by an independent tester (a model), on labelled data. **It is open.** The fix below works, and is held back for its 60 lines: it is `_io/single_levels.py` in the commit "Fix bugs of files, kernels, outputs and the leader".

**How it showed.** One file had a single level at 5 m, and the next at 500 m. Noon gave 252.5.

**Cause.** Axes of length one were dropped before files were compared.

**Fix.** The files must agree on each vertical coordinate that has one item, whether it has an axis or is a scalar, as `ds.sel(depth=5)` leaves it. A coordinate is vertical by its CF attributes, by units of pressure, or by a usual name.
Rounding and the sign do not count, and known units are converted. A first version allowed any power of ten between different spellings, and a tester (a model) mixed 100 `m` with 1000 `meters`. `align=False` skips the comparison.

Comparing all such coordinates would refuse sound series, whose files each have their own reference time or version there.

**Limits.** A level with an unusual name and no attributes looks like such a version. Coordinates of different names are not compared.

**Cost.** The driver reads one more number from each such file, once.

**Test.** `python/tests/test_forcing_levels.py`, whose refusals are expected to fail.
