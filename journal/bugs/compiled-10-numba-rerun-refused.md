# An unchanged Numba script was refused when it was run again

Reports: compiled 10.

**How it showed.** The rerun "diverged from its job's record", with signatures and `cache=True`, or with a `@vectorize` function that calls an `@njit` one.

**Cause.** Numba's types were sent with a number that depends on what the process has compiled, and its own pickler gave each helper a random id.

**Fix.** Types are sent without that number, signatures as bare types, and ufuncs by `_capture/ufuncs.py`. The loops that a ufunc has compiled on demand count as a cache.

**Cost.** The fingerprints of such kernels differ from those of earlier releases.

**Test.** `test_a_rerun_is_accepted_whatever_numba_has_cached` in `python/tests/test_jit.py`.
