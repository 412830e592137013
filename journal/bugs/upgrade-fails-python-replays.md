# An upgrade failed Python jobs that were past their checkpoints

Found by an independent tester (a model), on the operator's tools.

**How it showed.** Each replayed task ended with "not enough values to unpack".

**Cause.** The log holds kernels' images, and their layout had changed since 2c8e4fa.

**Fix.** Hosts read that layout too (`_earlier/images.py`). Stored clusters with unsaved launches now show any later change.

**What remains.** An old image with set-up functions, changed packages, settings of other libraries, the whole environment, mapped files or compiled modules still fails its job. The error now says to export and resume it.

**Cost.** None.

**Test.** `python/tests/test_upgrades.py`, on stored clusters of 2c8e4fa and 9819ecfa.
