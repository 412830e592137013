# `read` missed some coordinates

Reports: grids 17.

**How it showed.** An array in a Zarr subgroup was loaded upside down, and packed latitudes labelled a field with their stored integers.

**Cause.** Coordinates were sought only in the group that was opened, and were not unpacked.

**Fix.** They are sought beside the array and in the groups around it, also if the path names the array itself, and are unpacked.

**Test.** `test_read_finds_and_unpacks_coordinates` in `python/tests/test_labels.py`.
