# JAX's narrowed copy of an array outlived a change

Reports: new, narrowed copy.

**How it showed.** A script tried a JAX function that captures a float64 array, changed that array in place, and launched the function with other shapes. Workers gave 7, and plain Python 3. Another function that captures the array differed in the same way.

**Cause.** JAX was taken to [read afresh for each signature](new-change-after-a-trial-call.md). But it finds its 32-bit copy of an array by that array's identity, for as long as any trace holds the copy.

**Fix.** `_shipping/frozen.py` lists the kernel's arrays of which JAX holds an old copy in the driver. A task is refused if JAX holds a copy of one of them after a trace in its own process (`_capture/stale.py`). To refuse the launch was tried first, and refused sound functions that read only single items, which JAX does read afresh.

**Cost.** Each snapshot of a kernel that uses JAX converts its 64-bit arrays once. The refusal fails the job, and not just the launch. The question goes to a private function of JAX; with a release that lacks it, nothing is refused. Nor is a kernel that may clear JAX's caches itself.

**Still open.** No trace holds a copy of an array that is an argument, also of such a function as `jnp.max`. Plain JAX gave the old items to a function that it had yet to compile for those types, and the new ones to one that it had. So to refuse all such calls would refuse right ones. To tell them apart has not been tried, since only the driver's JAX knows which of its own functions it has compiled.

**Test.** `test_but_not_an_array_that_it_has_narrowed` and the two after it in `python/tests/test_jit.py`.
