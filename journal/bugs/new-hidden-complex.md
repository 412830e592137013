# Complex arithmetic could count as exact

Reports: hidden complex.

**How it showed.** In [the sixteenth audit](../audits.md#the-sixteenth-audit), kernels that multiplied by a captured complex number, or through a view as `"c16"`, gave other bits beside a machine with an imitated older processor, with exit code 0.

**Cause.** Only names, literals and captured arrays revealed complex numbers. [That was known](../unlike-machines.md), but was no known issue.

**Fix.** `has_complex` in `_capture/platform.py` also looks for captured complex numbers, classes and dtypes, and for strings that name such a type.
Only values count, since `c8` and `D` are common names of variables, and `"F"` as an order does not. What caches hold is left out, since that differs in a rerun.

**Cost.** Such kernels are compared as those that name `complex` are, even if the number is never multiplied. Their fingerprints have changed, so the resume of an earlier export says that they have other code, and goes on.

## Numbers that only a task can see

That left a type that comes from a file or from a computed string, and `"F"` as an argument that may be an order.

**Fix.** A kernel that counts as exact carries [a probe](new-packages-dependency.md#what-no-source-shows) with a sample of 14 of NumPy's loops for complex numbers (`_capture/complex_loops.py`).
A host whose sample differs wraps just those loops, through NumPy's `PyUFunc_ReplaceLoopBySignature`. If a task runs one, its result is not used, and the machine is left out. Real numbers, and complex sums, keep every machine.

**Cost.** The driver and each host sample once, in under 1 ms. Fingerprints are unchanged, but a rerun with a `State`, on a processor with another sample, says that its kernels have other code. So does the resume of an earlier export. Both go on.
A loop counts whatever it is given, so a complex number times a real one leaves a machine out although no bit differs. If every node differs, such a job now fails, unless its kernel names `complex`, `real` or `imag`.
The task has already written its fields, so a newer machine cannot be held to the driver's instructions, as it is for a kernel that names `complex`. If no machine is left, the error says so.

**What remains.** Python's `abs` of a lone number calls the C library's `hypot`, and no loop (*rest of hidden complex*). That does not depend on the processor, but does on the release.
To wrap `abs` on such a host was tried. It mended the case, but Numba then failed to compile a sound kernel that calls `abs`.
With the wrapper named as the builtin is, that happened only where an earlier kernel had imported Numba, which knows `abs` by identity. To spare such processes was not tried: it leaves the bug in them, and any package may know `abs` in that way.
To compare `hypot` for every kernel that names `abs` would take machines from exact kernels.

**Tests.** `test_maths_that_a_kernel_does_not_plainly_name_is_compared_too`, `test_so_are_complex_numbers_that_only_a_task_can_see` and `test_names_and_orders_are_not_taken_for_complex_types` in `python/tests/test_unlike_machines.py`.
What remains is `driver/unlike_machine_goes_unnoticed.py complex` among the known issues.
