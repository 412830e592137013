# A rerun with another seed was accepted if the driver had cached the draws

**How it showed.** A function under `functools.cache` returned `np.random.rand()`. The driver called it, and a kernel used the result. A rerun with another seed ended with code 0, and its answer belonged to neither seed.

**Cause.** Fingerprints leave caches out, and `np.random` travels by name. The job kept marks only for cached functions that read files.

**Fix.** It also keeps them for one that names `rvs`, or anything that begins with `rand`. So it does for one that holds `random` or `numpy.random` under another name, and names a method of its global generator. A method that is imported by itself, as by `from numpy.random import normal`, was refused already.

**Cost.** Some 200 bytes for each such call. A rerun is refused if such a function also returns an `np.empty` buffer that is not declared as scratch. The same goes for a time, even beside a generator of its own, and for draws inside the loop that no kernel uses (*beside a cached draw*). A draw through an alias is spared this only if the clock or the buffer has a usual name, so not after `from time import perf_counter as clock`. The fix stays, since the old bug gave a wrong answer in silence.

**A second fix.** That missed a draw inside an installed package, as by `sample` of pandas, and one through an alias beside a clock. Names cannot find those, and marks for every cached function would refuse each script that keeps an unset work array in a cache.
So `_shipping/cached_draws.py` asks the generators. Once a global one is in use, the job marks the first 256 results of every cached function of each kernel, and the generators' states when a kernel first reached each. A rerun is refused if the result and the state both differ.
Skipped steps move a generator, and an import can draw from an unseeded one. So for a function that names a clock or an unset array, only a seeded generator counts, before any step is skipped. Python's does not show whether it has a seed, so there it counts only if the function names it.
At first results were compared as they are sent. That refused an unchanged script with a cached k-d tree or spline of SciPy's, or an array of padded records, once its loop drew or it imported JAX. So only the items of arrays count, with the points of a tree, and the knots and coefficients of a spline. To leave out the knots, and every array of single letters, let another seed pass. Declared scratch does not count, and `np.empty` is also looked for in methods and in the user's modules.

**Its cost.** Up to some 800 bytes for each of those calls, and one more pickling of their results in each snapshot. A rerun is refused if a cached result differs for another reason, such as an edit, while the generators differ too (*beside a cached draw*).

**What remains.** A script that gives the generator a fixed seed after the draw leaves nothing but the result, which then looks just like a package's unset work array. And a function that names a clock is spared if its seed is not set, or only in a loop that skips steps, or by `set_state`, or if only a package draws for it from Python's generator (*rest of cached draw*).

**Tried and undone, for that.** `seed` and `set_state` were wrapped, to note each state before it is lost. That refused the rerun. But Numba knows those functions by their identity, so a compiled call of `np.random.seed` then failed to compile if Numba had loaded its generators first.

**Tried and undone, for *beside a cached draw*.** A float that a clock has passed during the driver's life was left out of the marks. The known issue's rerun was then accepted. But so was that of a kernel which used the time, and it mixed two runs with no error, where it is refused today.
With `u += noise()[i]`, where `i` comes from a field, the driver sees just the same in both cases. One must be accepted and the other refused, so no rule in the driver serves both.

**Test.** `test_a_rerun_is_refused_for_another_seed_of_a_global_generator` and the seven after it in `python/tests/test_reruns.py`.
