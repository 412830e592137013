# An added tile stayed land on a grid with ghost cells

Reports: grids 18.

**How it showed.** `job.edit(add=...)` succeeded, but the tile was left out of sums and fetches.

**Cause.** With ghost cells the mask must keep the land of tiles that are left out, and a mask cannot change.

**Fix.** The edit is refused, and says how to declare a tile that floods later.

**Test.** `test_a_tile_that_would_stay_land_cannot_be_added` in `python/tests/test_field_layouts.py`.
