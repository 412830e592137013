# Dropping a grid let a resume take exported land for data

**Found by** an independent tester (a model), on graphs, meshes and coupling.

**How it showed.** New sea held 0 for its set-up value of 20, and the refusal was missed.

**Cause.** The list of exported land knew a grid as the nth of its shape, although fields are matched by name.

**Fix.** An export lists that land with the names of the grid's fields, and each field is checked as it is declared.

**Cost and limits.** An earlier version's export does not say which fields share a grid, so it is checked as before.

**Test.** `test_exported_land_is_known_by_its_fields` in `python/tests/test_resumed_topologies.py`.
