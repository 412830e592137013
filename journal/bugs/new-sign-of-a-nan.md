# The sign of a sum of two NaNs depends on the processor (narrowed)

Reports: sign of a NaN.

**How it showed.** In [the sixteenth audit](../audits.md#the-sixteenth-audit), a kernel that added `nan` and `-nan` gave other bits beside a machine with an imitated older processor.

**Cause.** Addition counts as exact, but which of two NaNs it keeps depends on the loop that NumPy picks. With NumPy 2.4, processors with AVX2 and AVX-512 agreed, and only one without AVX2 differed. NumPy 2.2 and 2.3 differ on one processor.

**Fix.** An otherwise exact kernel that negates `nan`, or names `copysign` or `signbit` together with `nan` or `inf`, carries a hash of the NaNs that NumPy keeps, as [for a maximum of zeros](new-sign-of-a-maximum.md).
A process that differs is held to the driver's instructions, and if that does not help, its machine is left out. A rerun is treated as it is for zeros.

**Cost.** Such a kernel no longer runs on a machine that cannot keep the same NaNs, even if no two meet, and a rerun there with no `State` is refused (*rerun of a maximum*). The resume of an earlier export, or a rerun with a `State` and other instructions, says that it has other code, and goes on.

**Tried and undone.** Every exact kernel carried the hash. That mended the rest, but a kernel that only adds was then refused by any machine with another hash, and the tests that exact kernels run everywhere failed.

**What it made worse.** Next, every kernel that named `nan` or `copysign` carried it, outside the fingerprint. A job that only put NaN on land, or limited a flux, then failed if its nodes had another NumPy than the driver, or no AVX2.
It also failed at the fourth rerun on alternating processors, since a kernel's process is adjusted only three times. Neither kernel carries the hash now.

**What remains.** NaNs that get their signs in other ways, as from fields, captured numbers or invalid operations, and native kernels (*rest of sign of a NaN*).
Two promises conflict there. `u += v` must run on an older machine if its fields are numbers, and must not if they hold NaNs of both signs, and it is the same kernel when machines are compared.
To search each task's results for NaNs was not tried: it would end the use of that machine for every job with NaN on land.

**Tests.** `test_a_sum_keeps_the_nan_that_the_drivers_does`, `test_nan_on_land_or_a_copied_sign_runs_everywhere` and `test_a_rerun_is_refused_only_if_its_processor_picks_other_zeros` in `python/tests/test_unlike_machines.py`.
What remains is `driver/unlike_machine_goes_unnoticed.py nan` among the known issues.
