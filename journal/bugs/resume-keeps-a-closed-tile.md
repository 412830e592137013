# A resume put a closed tile back for every grid

**Found by** an independent tester (a model), on graphs, meshes and coupling.

**How it showed.** A tile that a new mask closed was sea on a second grid, and failed a regridder.

**Cause.** A resume keeps an exported tile that is all land, but asked only the first tiled field whether it is.

**Fix.** It must be all land on every grid that has it, and the job must have no index lists, which are made for the set-up's tiles. Otherwise it is left out, as in a new job.

**Test.** `test_a_closed_tile_is_closed_for_all` in `python/tests/test_resumed_topologies.py`.
