# JAX's narrowed copy of an array outlived a change

Reports: new.

**How it showed.** A script tried a JAX function that captures a float64 array, changed that array in place, and launched the function with other shapes. Workers gave 7, and plain Python 3.

**Cause.** JAX was taken to [read afresh for each signature](new-change-after-a-trial-call.md). But it finds its 32-bit copy of an array by that array's identity, for as long as any trace holds the copy.

**Fix.** If a function's trace in the driver is out of date, `_shipping/frozen.py` asks JAX for its copy of each array that this function reaches. The launch is refused if one differs from its array. To ask for all of the kernel's arrays refused sound scripts.

**Cost.** Such a launch converts those arrays once for each snapshot. The question goes to a private function of JAX; with a release that lacks it, nothing is refused. It is refused even if the new shapes would read only single items of the array, which JAX does read afresh.

**Still open.** A function whose own traces are not out of date gets the old copy too, if another function's trace holds it. To ask for every JAX function has not been tried: it would refuse all those that read only single items.

**Test.** `test_but_not_an_array_that_it_has_narrowed` and the one after it in `python/tests/test_jit.py`.
