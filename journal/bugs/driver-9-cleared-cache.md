# A cache that the driver cleared stayed filled on the workers

Reports: driver 9.

**How it showed.** The driver changed a file or a field, and called `cache_clear()` or emptied a scratch dictionary. Workers kept their first entries, and `--check` passed. The same happened with new scratch in place of the old, and with an installed package's caches.

**Cause.** Only tasks had filled the cache, so the driver's copy was empty before and after. The kernel pickled alike, and hosts went on with the snapshot that they had.

**Fix.** `_shipping/resets.py` adds an entry to an empty dictionary and removes it at once. The script sees nothing, but the dictionary keeps a table until it is cleared, which a guard notices by its size. Each cache and scratch object has a random token, which changes when it is cleared or replaced. It travels as a parameter that no rerun compares. As a part of the declared kernel, it made an unchanged rerun say that the kernel had changed. Hosts then load a fresh snapshot, or clear the package's function. At first this missed a private dictionary of a package behind another, if the script did not itself name the function that clears it.

A reset that leaves no trace at all, such as `solver.lu = None` where it is `None` already, `pop` of a missing key or `clear()` of an empty list, cannot be seen. Such a script breaks rule 3. `--check` now has a run whose processes last, which reports it.

Two fixes for that were later built as prototypes, and tried on six resets: of an attribute, the same in a method, of a namespace's attribute, `pop`, a list's `clear()`, and filling an array with its zeros.

| Prototype | Result |
|---|---|
| Give declared scratch a new token at every launch | All six are right. But no cache lasts, so a solver factorizes at each step, and `test_a_cache_that_is_left_alone_lasts` fails. A launch in the reference run took 4.6 ms of CPU, against 0.15, in one run of a development build |
| Trace the script's instructions, and take a new token at each store to an attribute of that name | Caches last, and the three attributes are right. The other three run in C and stay wrong. It takes the hook that debuggers and coverage need, and an empty hook made a loop of small Python calls 7.7 times slower. Python 3.11 has no cheaper one |

Neither was kept, so *Resets of scratch* stays open. `sys.monitoring`, from Python 3.12, was not tried. It could make the second cheap, but not complete.

**Cost.** Hosts fill their caches again after a driver is run again. Scratch that is made anew at each step is loaded at each step. A check takes one more run.

**Test.** `python/tests/test_caches.py`, `test_a_packages_caches_can_be_cleared` and `test_a_package_may_clear_a_cache_of_the_one_behind_it` in `test_installed.py`, and `test_scratch_that_the_driver_resets_without_a_trace` in `test_check.py`.
