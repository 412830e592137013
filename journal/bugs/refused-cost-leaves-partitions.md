# A declaration that was refused for its `cost` left its partitions in the job

**Found by** an independent tester (a model), on graphs, meshes and coupling.

**How it showed.** A later grid of 4 tiles had arrays of 16 pieces.

**Cause.** Grids and graphs checked `cost` after they had been declared.

**Fix.** They check it first.

**Test.** `test_a_refused_cost_declares_nothing` in `python/tests/test_shared_partitions.py`.
