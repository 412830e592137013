# A rerun with another forcing file was accepted, and mixed two runs

Reports: driver 7.

**How it showed.** A kernel captured a DataArray from a file, or a cached function that had read one. The driver was run again with another file or year, and its answer belonged to neither run.

**Cause.** A fingerprint must not depend on what has been read or cached, since a driver may skip steps. So it left out both altogether.

**Fix.** A variable of xarray is fingerprinted by a digest of its values, which is the same before and after it is read, and holds no path. Caches still stay out. Instead the job keeps a mark for each call of a cached function that reads files, and one for the numbers in its result, also within the user's own objects (`_shipping/cached_inputs.py`). A driver that catches up with another result for the same call is refused, unless that result had changed during the run.

**Cost.** The driver reads each captured variable once, even if no task does. Beyond 256 MiB, which no kernel can capture once it is read, it takes the selection and 16 samples of 4 MiB, so another file that agrees in all of those passes. A driver marks up to 64 calls. An earlier export with no declared state still resumes, but is said to differ if its kernels capture objects of xarray.

**Test.** `test_a_rerun_is_refused_for_other_forcing_but_not_for_another_folder` and `test_a_rerun_is_not_refused_for_what_a_cache_holds_or_has_held` in `python/tests/test_reruns.py`.
