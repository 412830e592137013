# A power cut left an empty object in the cache of `stencil.build`

**Found by** an independent tester (a model), on power cuts.

**How it showed.** The linker accepts an empty object, so the constants of a `BLOCK DATA` were zeros in every later run.

**Cause.** An entry was renamed into place with no sync, and was trusted because its name existed.

**Fix.** An entry is synced, and begins with a checksum. Any other, such as one of an earlier release, is compiled again.

**Test.** `test_an_entry_that_a_power_cut_spoiled_is_compiled_again` in `python/tests/test_build_cache.py`.
