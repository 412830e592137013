# `--check` passed kernels whose minimum came from land

Reports: grids 6.

**How it showed.** The sea held 5 and land 0. The check passed three kernels that gave 0: a Python kernel that also took a small array, one on 8 levels of tiles of 8 x 8, and a C kernel that contributed cell by cell.

**Cause.** The trial with other land guessed each argument's grid axes from its shape, and gave up in silence if it could not. Native kernels had no such trial.

**Fix.** The worker tells the host which axes of each argument are the grid's, and other arrays are left as they are. In the isolated run, a native task with a minimum or a maximum is also run with each land cell holding a sea cell's values, and is a breach if it loses an extreme. Fields on faces or with margins [came later](grids-6-land-with-halos.md).

**Test.** `test_land_in_a_minimum_beside_an_array_or_on_a_cubic_tile` and `test_land_in_a_native_minimum_that_is_given_cell_by_cell` in `python/tests/test_check.py`.
