# `--check` missed land in the minimum of a field with halos or faces

Reports: rest of grids 6.

**How it showed.** The check passed native and Python kernels that gave 0, where the sea held 5.

**Cause.** Its trials left such fields alone, since a sea cell may rightly read land through a halo.

**Fix.** Faces are flooded like cells. With halos, a kernel is blamed if a tile of nothing but land gives its extreme, and if land beyond a halo's reach of the sea matters to it.

If there is no such land, no trial can tell. A sound kernel that knows the coast by its place, and in which each sea cell gives its own value and those of the land beside it, has the same terms on every input as one that gives all cells. So blame would be a guess. That is a known issue.

**Cost.** The isolated run makes up to three more trials of such a task.

**Test.** `test_land_in_a_native_minimum_of_a_field_with_halos_or_faces` and `test_land_in_a_python_minimum_of_a_field_with_halos` in `python/tests/test_check.py`.
