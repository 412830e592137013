# `seed48` and `initstate` had no effect

**Found by** an independent tester (a model), on compiled kernels.

**How it showed.** A set-up call that seeded with them drew the unseeded sequence.

**Cause.** The functions that draw were replaced, but not all of those that seed.

**Fix.** `seed48`, `lcong48`, `initstate` and `setstate` are replaced too, and so are `erand48` and its relatives, whose rule `lcong48` changes.

**Cost.** None.

**Test.** `test_every_way_to_seed` in `python/tests/test_libraries_like_programs.py`.
