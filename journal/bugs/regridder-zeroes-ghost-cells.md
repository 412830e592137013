# A regridder with `fill=None` zeroed ghost cells on land

**Found by** an independent tester (a model), on labelled data.

**How it showed.** A boundary value of 7 became 0.

**Cause.** Land was not among the cells that keep their values.

**Fix.** The kernel keeps every cell with no link. The uploaded tables are unchanged, so running jobs' records stay valid.

**Cost.** One count of the links in each such task.

**Test.** `test_a_regridder_that_keeps_gaps_keeps_ghost_cells` in `python/tests/test_places.py`.
