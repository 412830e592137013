# Declaring a graph turned a grid's land into sea

**Found by** an independent tester (a model), on graphs, meshes and coupling.

**How it showed.** After `job.graph(4, edges)`, a masked grid's sum was -7552 for 440.

**Cause.** A graph added its partitions by an ordinary edit, which floods. A second grid or a mesh keeps the first grid's land.

**Fix.** A graph's declaration keeps it too, through the same code.

**Test.** `test_a_graph_leaves_a_grids_land_alone` in `python/tests/test_shared_partitions.py`.
