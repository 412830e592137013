# `--check` passed Python kernels whose minimum came from land

Reports: grids 6.

**How it showed.** A kernel that also took a small array, and one on 8 levels of tiles of 8 x 8, gave 0 for 5, and the check passed both.

**Cause.** The trial with other land guessed each argument's grid axes from its shape, and gave up in silence if it could not.

**Fix.** The worker tells the host which axes of each argument are the grid's, and other arrays are left as they are. The report's third case is still open: a C or Fortran kernel that contributes cell by cell has no such trial.

**Test.** `test_land_in_a_minimum_beside_an_array_or_on_a_cubic_tile` in `python/tests/test_check.py`.
