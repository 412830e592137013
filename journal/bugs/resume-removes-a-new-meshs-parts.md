# A resume removed the parts of a new mesh

**Found by** an independent tester (a model), on graphs, meshes and coupling.

**How it showed.** A script on 4 tiles was resumed with a new mesh of 8 parts. A field's sum was 32 for 64.

**Cause.** A resume kept the partitions that the export lacks only if they were a grid's.

**Fix.** It keeps a mesh's too.

**Test.** `test_a_resumed_script_keeps_the_parts_of_a_new_mesh` in `python/tests/test_shared_partitions.py`.
