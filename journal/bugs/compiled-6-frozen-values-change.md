# Most changes to what Numba or JAX had frozen were not refused

Reports: compiled 6.

**How it showed.** A script tried a compiled function, or gave it a signature, and then set a parameter. Workers used the new value, and plain Python the old. So it was between launches for `@vectorize`, for jitclasses, and for an object that JAX takes as a static argument. One `recompile` or `clear_cache` anywhere excused every function.

**Cause.** The check began at a function's first launch, knew only `@njit` and `jax.jit`, and looked for those words in the whole script.

**Fix.** `_driver/compilers.py` follows Numba's `compile` and `recompile`, and JAX's traces, once the script has imported them. `_shipping/frozen.py` then notes what the function reads. It covers those other kinds too. A function is current again only when it is itself recompiled, after its callees. JAX's `clear_cache` cannot be followed, so it still goes by the script's words, but not if those name only other functions.

**Cost.** One digest for each function that the driver compiles. `import stencil` adds a finder to `sys.meta_path`. A change after a trial call is refused even if Numba would have compiled again for the tiles' types, or if only object mode reads the value. [Other such refusals](new-change-after-a-trial-call.md) are gone.

To refuse only the task that meets the trial call's types, as for JAX, was tried and taken back (*Numba warm-up*). The snapshot listed those signatures, and the host refused to compile them. That mended the example.
But a tile's type need not be that of the array which plain Python would pass. After a trial call on a whole array and a change to a factor, a kernel that summed a field silently gave 80, where the same function gives 16 for the whole array. Today that launch is refused.
And where the types did match, the refusal failed the job, and not just the launch.

A function that Numba compiled before `import stencil`, and that reads an array, a tuple or a module of the user's, is compiled once more at its first launch. It is refused if the two have other floating-point constants or arrays, or if their instructions have other operations or integers. If it calls itself by a global name, and has one signature, the second is a copy that calls the copy.

To trace once more what JAX had traced before then, and compare the two traces, was tried and taken back. It did find a changed number. But it ran the script's Python code a second time in the driver, which repeated its writes to files and its draws, and so silently changed later random numbers. It also refused a sound function that leaves part of an `np.empty` unused, and it missed a change in place to an array that JAX takes whole.

To refuse all that JAX, or a Numba function that calls itself, had compiled before then was tried and taken back too. It refused a script that had changed nothing, the one in `test_a_launch_does_not_repeat_what_jax_traced_before_the_import`.

**Still open.** Nothing is compared for JAX. The comparison for Numba misses functions that call each other, those that call themselves and have several signatures or a caller's options, those that come from its cache, those that no global variable names, and those that come after one which cannot be digested. It misses the integers of a callee that took on its caller's options, and integers that only swap places.

**Test.** `test_a_change_to_what_is_frozen_is_refused` and those that follow it, up to `test_a_launch_does_not_repeat_what_jax_traced_before_the_import`, in `python/tests/test_jit.py`.
