# Automatic parts with uneven costs had every rerun refused

**Found by** an independent tester (a model), on graphs, meshes and coupling.

**How it showed.** An unchanged script "diverged from its job's record in iteration 0".

**Cause.** METIS left parts empty, and they were dropped. A rerun asked for the count that was left, and got another division: 24 gave 17, and 17 gave 14.

**Fix.** The largest automatic parts are halved until there are as many as were asked for.

**Cost and limits.** A job that an earlier version began with dropped parts is still refused.

**Test.** `test_a_mesh_has_all_the_automatic_parts_that_it_asked_for` in `python/tests/test_resumed_topologies.py`.
