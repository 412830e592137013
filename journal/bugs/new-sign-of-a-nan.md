# The sign of a sum of two NaNs depends on the processor (open)

Reports: sign of a NaN.

**How it showed.** In [the sixteenth audit](../audits.md#the-sixteenth-audit), a kernel that added `nan` and `-nan` gave other bits beside a machine with an imitated older processor.

**Cause.** Addition counts as exact, but which of two NaNs it keeps depends on the loop that NumPy picks.

**Fix.** None was tried.

**Test.** `driver/unlike_machine_goes_unnoticed.py nan` among the known issues.
