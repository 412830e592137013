# Dropping or adding an output gave its record or its sums to another

Reports: saved 2, grids 5.

**How it showed.** After a resume without the first of two outputs, `u.zarr` showed a record of `v`. A mean that was added above another took that one's sums.

**Cause.** Hidden fields were named by the output's position in the script, and exports are loaded by name.

**Fix.** They are named by the store's id. A store from before manifests keeps the old names. Its position is found from the export: by the kind of output, by the record that it has staged, and then by the paths in the restart point. An old export with no declared state has no paths, which was [a bug of its own](new-old-outputs-swapped.md).

**Cost.** New exports have other names for those fields.

**Test.** `test_dropped_and_added_outputs_lend_nothing_to_the_others` and `test_outputs_from_before_manifests_may_be_dropped_reordered_and_overwritten`, in `python/tests/test_output_owners.py`.
