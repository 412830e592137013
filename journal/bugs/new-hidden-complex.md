# Complex arithmetic could count as exact

Reports: hidden complex.

**How it showed.** In [the sixteenth audit](../audits.md#the-sixteenth-audit), kernels that multiplied by a captured complex number, or through a view as `"c16"`, gave other bits beside a machine with an imitated older processor, with exit code 0.

**Cause.** Only names, literals and captured arrays revealed complex numbers. [That was known](../unlike-machines.md), but was no known issue.

**Fix.** `has_complex` in `_capture/platform.py` also looks for captured complex numbers, classes and dtypes, and for strings that name such a type.
Only values count, since `c8` and `D` are common names of variables, and `"F"` as an order does not. What caches hold is left out, since that differs in a rerun.

**Cost.** Such kernels are compared as those that name `complex` are, even if the number is never multiplied. Their fingerprints have changed, so the resume of an earlier export says that they have other code, and goes on.

**What remains.** A type that comes from a file or from a computed string, and `"F"` as an argument that may be an order (*rest of hidden complex*).
The driver cannot see those. To count every `np.load` was not tried: it would take machines from the many kernels that load real numbers, and refuse their reruns there.

**Tests.** `test_maths_that_a_kernel_does_not_plainly_name_is_compared_too` and `test_names_and_orders_are_not_taken_for_complex_types` in `python/tests/test_unlike_machines.py`.
What remains is `driver/unlike_machine_goes_unnoticed.py complex` among the known issues.
