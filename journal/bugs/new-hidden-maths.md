# Maths that a kernel did not plainly name was not compared

Reports: hidden maths.

**How it showed.** A machine with an older processor stayed in the job as it was, and changed the last bits, with exit status 0.

**Cause.** These kernels counted as exact: `getattr(np, name)`, `u ** (1.37 if c else 2)`, `u.__pow__(1.37)`, the `*variate` draws of `random`,
`np.partition` (taken for `task.partition`) and `np.sort` (which orders 0.0 and -0.0 by the instructions). So did one that held `A.dot`, or `solve` from `numpy.linalg`.

**Fix.** All of those are inexact in `_capture/platform.py`. So is any lookup by a computed name, unless it is in `self`, and every maths function is then sampled.
The functions that a kernel holds count by their real names.

**Cost.** Such kernels no longer run on unlike machines, even if they sort only integers, or look up only a setting. Their fingerprints have changed, so the resume of an earlier export says that they have other code, and goes on.

[The sign of a zero that `max` picks](new-sign-of-a-maximum.md) is compared by itself.

**Tests.** `test_maths_that_a_kernel_does_not_plainly_name_is_compared_too` and `test_plain_lookups_and_a_tasks_partition_are_exact` in `python/tests/test_unlike_machines.py`.
