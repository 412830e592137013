# `value ** 0.5` and `value ** 2` differed from Python's in the last bit

Reports: driver 39.

**How it showed.** About one number in a thousand differed.

**Cause.** Workers take a square root or a product, which are rounded exactly. Python calls the C library's `pow`, which is not.

**Fix.** A driver that reads such a power computes it from its base, as Python does. That waits no longer, and leaves the record as it was.

**What remains.** A power that is launched or computed with, unread, has the workers' bits. Three ways were weighed, and none was built. Workers cannot call `pow`, since each computes every value and its bits differ among machines. Waiting is impossible inside `repeat`, and elsewhere would end blocks where earlier exports do not. A launch that computes it would need Python on the workers, add a reduction to each round of a solver, and fail the job on a NaN.

**Cost.** The number that is read can differ in its last bit from the one that a kernel is given.

**Test.** `test_a_power_that_the_driver_reads_has_pythons_bits` in `python/tests/test_values.py`.
