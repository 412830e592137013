# A plugin could not find `y1` if the kernel had a global of that name

**Found by** an independent tester (a model), on compiled kernels.

**How it showed.** A plugin that was linked without `-lm` failed to load, with "undefined symbol" and an unreadable name.

**Cause.** A name that both a shipped file and the process define is spelt otherwise in every copy. The plugin's import was too, although it does not link to the file that defines that.

**Fix.** A plugin takes only the aliases of plugins, and of the files that they link to.

**Test.** `test_a_kernel_s_global_does_not_hide_the_system_s_function` in `python/tests/test_plugins.py`.
