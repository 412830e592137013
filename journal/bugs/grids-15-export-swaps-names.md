# An export swapped the names of a grid's axes

Reports: grids 15.

**How it showed.** On a grid with `dims=("x", "y")`, a field with levels and no `dims` was exported as `(y, x, ...)`.

**Cause.** A field was declared with its grid's names only if it had the grid's shape.

**Fix.** Every field of a named grid is declared with the names that `to_xarray` gives it.

**Test.** `test_an_export_gives_the_grids_names_to_a_field_with_levels` in `python/tests/test_labels.py`.
