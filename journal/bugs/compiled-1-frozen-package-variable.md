# With an installed Numba kernel, a lost worker changed the answer

Reports: compiled 1, compiled 11.

**How it showed.** A script changed `seamodel.rate` between launches of that package's `@njit` function. Running workers kept the frozen value, and a new one compiled the new value. The same held for JAX, and for the script's own compiled function that read a package's variable.

**Cause.** Installed functions and modules travel by name, so the check of frozen values never saw what they read.

**Fix.** `_shipping/frozen.py` digests the package variables that each compiled function of a kernel reads, and refuses a change by name. After `recompile()` the change is accepted, and hosts that froze the old value are replaced. The search for stale numbers raised `KeyError` at a parallel loop (compiled 11), and now looks inside it.

**Cost.** Each accepted change of such a variable starts the job's Python processes again.

**Test.** `test_a_change_to_what_a_compiled_function_has_frozen_is_refused` and the two that follow it in `python/tests/test_installed.py`.
