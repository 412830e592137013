# A cache that the driver cleared stayed filled on the workers

Reports: driver 9.

**How it showed.** The driver changed a file or a field, and called `cache_clear()` or emptied a scratch dictionary. Workers kept their first entries, and `--check` passed. The same happened with new scratch in place of the old, and with an installed package's caches.

**Cause.** Only tasks had filled the cache, so the driver's copy was empty before and after. The kernel pickled alike, and hosts went on with the snapshot that they had.

**Fix.** `_shipping/resets.py` adds an entry to an empty dictionary and removes it at once. The script sees nothing, but the dictionary keeps a table until it is cleared, which a guard notices by its size. Each cache and scratch object has a random token, which changes when it is cleared or replaced. It travels as a parameter that no rerun compares. As a part of the declared kernel, it made an unchanged rerun say that the kernel had changed. Hosts then load a fresh snapshot, or clear the package's function. At first this missed a private dictionary of a package behind another, if the script did not itself name the function that clears it.

A reset that leaves no trace at all, such as `solver.lu = None` where it is `None` already, `pop` of a missing key or `clear()` of an empty list, cannot be seen. Such a script breaks rule 3. `--check` now has a run whose processes last, which reports it.

**Cost.** Hosts fill their caches again after a driver is run again. Scratch that is made anew at each step is loaded at each step. A check takes one more run.

**Test.** `python/tests/test_caches.py`, `test_a_packages_caches_can_be_cleared` and `test_a_package_may_clear_a_cache_of_the_one_behind_it` in `test_installed.py`, and `test_scratch_that_the_driver_resets_without_a_trace` in `test_check.py`.
