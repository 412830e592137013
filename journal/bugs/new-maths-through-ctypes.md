# A library that a kernel loads with `ctypes` counted as exact

Reports: maths through ctypes.

**How it showed.** In [the sixteenth audit](../audits.md#the-sixteenth-audit), such a library called `exp` and `sin`, and the job gave other bits beside a machine with an imitated older processor, with exit code 0.

**Cause.** `ctypes` is in the standard library, and among the exact names, so nothing was compared.

**Fix.** A kernel that names or holds `CDLL` or another loader is inexact in `_capture/platform.py`. The sampled maths functions are all compared, and so are the processor's vector instructions, by which a library may choose its code.

**Cost.** Such a kernel runs, and is run again, only on processors like the driver's, even if its library does no arithmetic. Its fingerprint has changed, so the resume of an earlier export says that it has other code, and goes on.

**What remains.** The library itself is not compared, nor is anything for a program that a kernel starts (*rest of maths through ctypes*).
Neither was tried: the driver does not know which file a kernel will load, and may not have it.

**Test.** `test_so_is_that_of_a_library_which_a_kernel_loads` in `python/tests/test_unlike_machines.py`.
What remains is `driver/unlike_machine_goes_unnoticed.py ctypes` among the known issues.
