# Kernels get an older set-up call's value from a global plugin

**Found by** an independent tester (a model), on the fixes of compiled kernels.

**How it showed.** Eight set-up calls each assign a value in a plugin that is loaded with `RTLD_GLOBAL`. With two cores to a worker, kernels silently read an older call's value in 8 of 12 jobs. With `RTLD_LOCAL` they never did.

**Cause.** From the code: all copies of the kernels share such a plugin. A fresh copy makes the old calls again, and gives up its turn after each. Another core's task can run in between.

**Not fixed.** No fix was built. A copy could hold its turn until it has caught up. But each call also goes through the bookkeeping of its files, which now happens outside the turn, and it was not shown that this order of locks cannot deadlock. The turn would also have to nest, and to be taken in the middle of a call, when the plugin is first loaded.

**Test.** `test_a_global_plugin_never_goes_back_to_an_older_set_up` in `python/tests/test_plugins.py` is an expected failure. The stale read is a race, so the test shows its cause: the plugin counts how often it is given an older value after a newer one. Holding the turn would hide those values from kernels, but would not make this test pass.
