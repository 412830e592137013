# JAX's narrowed copy of an array outlived a change

Reports: new.

**How it showed.** A script tried a JAX function that captures a float64 array, changed that array in place, and launched the function with other shapes. Workers gave 7, and plain Python 3.

**Cause.** JAX was taken to [read afresh for each signature](new-change-after-a-trial-call.md). But it finds its 32-bit copy of an array by that array's identity, for as long as any trace holds the copy.

**Fix.** If a function's trace in the driver is out of date, `_shipping/frozen.py` asks JAX for its copy of each array that the kernel reaches. The launch is refused if one differs from its array.

**Cost.** Such a launch converts those arrays once for each snapshot. The question goes to a private function of JAX; with a release that lacks it, nothing is refused.

**Test.** `test_but_not_an_array_that_it_has_narrowed` in `python/tests/test_jit.py`.
