# After a resume, a new subset got the loader's partitions

**Found by** an independent tester (a model), on graphs, meshes and coupling.

**How it showed.** An unchanged script with two grids launched in partitions 0 to 3 for 6.

**Cause.** A subset's id was chosen before its declaration. That may first load the export, which declares subsets of its own.

**Fix.** The id is taken afterwards, as a kernel's is. Fields and topologies still take theirs first, since loading declares none.

**Test.** `test_a_new_subset_is_not_taken_for_the_loaders` in `python/tests/test_resumed_topologies.py`.
