# A table was not checked if its grid got its coordinates later

**Found by** the author (a model) of [the first check of tables](tables-go-by-position.md).

**How it showed.** A DataFrame with descending latitudes was uploaded before a DataArray with ascending ones. It lay upside down, with no error. In the other order it was refused.

**Cause.** A table's labels were compared once, and forgotten. They were not compared with an output's coordinates at all.

**Fix.** The grid keeps them, and compares them with whatever it later learns from an array, a file, an output or weights. They guide nothing, so no array is reordered. Tables are not compared with each other, so shuffled batches pass.
A table that is overwritten before any launch is forgotten. Of the others, each field keeps its first 8 that differ, and its latest.

**Cost.** The memory for those labels, and one addition for each launch.

**Tests.** `test_so_is_one_that_comes_before_the_coordinates` and the two after it, in `python/tests/test_labelled_tables.py`.
