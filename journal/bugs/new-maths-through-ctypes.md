# A library that a kernel loads with `ctypes` counts as exact (open)

Reports: maths through ctypes.

**How it showed.** In [the sixteenth audit](../audits.md#the-sixteenth-audit), such a library called `exp` and `sin`, and the job gave other bits beside a machine with an imitated older processor, with exit code 0.

**Cause.** `ctypes` is in the standard library, and among the exact names, so nothing is compared.

**Fix.** None was tried.

**Test.** `driver/unlike_machine_goes_unnoticed.py ctypes` among the known issues.
