# A rerun with another seed was accepted if the driver had cached the draws

**How it showed.** A function under `functools.cache` returned `np.random.rand()`. The driver called it, and a kernel used the result. A rerun with another seed ended with code 0, and its answer belonged to neither seed.

**Cause.** Fingerprints leave caches out, and `np.random` travels by name. The job kept marks only for cached functions that read files.

**Fix.** It also keeps them for one that names `rvs`, or anything that begins with `rand`. So it does for one that holds `random` or `numpy.random` under another name, and names a method of its global generator. A method that is imported by itself, as by `from numpy.random import normal`, was refused already.

**Cost.** Some 200 bytes for each such call. A rerun is refused if such a function also returns an `np.empty` buffer that is not declared as scratch. The same goes for a time, even beside a generator of its own, and for draws inside the loop that no kernel uses (*beside a cached draw*). A draw through an alias is spared this only if the clock or the buffer has a usual name, so not after `from time import perf_counter as clock`. The fix stays, since the old bug gave a wrong answer in silence.

**What remains.** A draw that is made inside an installed package, as by `sample` of pandas. So does one through an alias, in a function that also names a clock or `np.empty`: its result may differ with the same seed, and such a rerun is not to be refused. It is a known issue. Marks for every cached function would refuse each script that keeps an unset work array in a cache.

**Test.** `test_a_rerun_is_refused_for_another_seed_of_a_global_generator` and the one after it in `python/tests/test_reruns.py`.
