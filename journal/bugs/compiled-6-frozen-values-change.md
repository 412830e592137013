# Most changes to what Numba or JAX had frozen were not refused

Reports: compiled 6.

**How it showed.** A script tried a compiled function, or gave it a signature, and then set a parameter. Workers used the new value, and plain Python the old. So it was between launches for `@vectorize`, for jitclasses, and for an object that JAX takes as a static argument. One `recompile` or `clear_cache` anywhere excused every function.

**Cause.** The check began at a function's first launch, knew only `@njit` and `jax.jit`, and looked for those words in the whole script.

**Fix.** `_driver/compilers.py` follows Numba's `compile` and `recompile`, and hears JAX's traces, once the script has imported them. `_shipping/frozen.py` then notes what the function reads. It covers those other kinds too. A function is current again only when it is itself recompiled, after its callees. JAX's `clear_cache` cannot be followed, so it still goes by the script's words, but not if those name only other functions.

**Cost.** One digest for each function that the driver compiles. `import stencil` adds a finder to `sys.meta_path`. A change after a trial call is refused even if JAX would have traced again for the tiles' shape, or if only object mode reads the value.

**Still open.** A script that is run by `python` may compile a function, and change an array that it has frozen, before it imports Stencil. Numba's own record of the function holds the array itself, which has changed with it, so only a global number can be compared afterwards. A static argument of JAX is recognised only if the jitted function itself reads an attribute of it. To count every object that the kernel captures would refuse a model that changes at each step and is passed as a pytree.

**Test.** `test_a_change_to_what_is_frozen_is_refused` and the seven that follow it in `python/tests/test_jit.py`.
