# `overwrite=True` deleted exports and the user's folders

Reports: saved 32, safety 4.

**How it showed.** `plots`, which held `plots/c`, vanished from the output's folder. So did an export with a field called `c`.

**Cause.** Any folder with a subfolder `c` was taken for an array.

**Fix.** Only the metadata and chunks of the arrays in the manifest are deleted. A synced list covers those of an overwrite that is cut short. An output that needs the name of someone else's array is refused.

**Test.** `test_overwriting_deletes_only_the_arrays_that_the_manifest_lists` and `test_an_overwrite_that_was_cut_short_can_be_repeated`, in `python/tests/test_output_owners.py`.
