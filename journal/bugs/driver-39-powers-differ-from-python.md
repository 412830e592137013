# `value ** 0.5` and `value ** 2` differed from Python's in the last bit

Reports: driver 39.

**How it showed.** About one number in a thousand differed.

**Cause.** Workers take a square root or a product, which are rounded exactly. Python calls the C library's `pow`, which is not.

**Fix.** A driver that reads such a power computes it from its base, as Python does. That waits no longer, and leaves the record as it was.

**What remains.** A power that is launched or computed with, unread, has the workers' bits. Waiting is impossible inside `repeat`. Three other ways were built, and tried with 40 numbers whose roots differ, on two machines like the driver's and then with a third whose C library used no fused multiply-adds.

- *The workers call `pow`.* All 40 were right on like machines. On the third machine's tiles 11 were wrong, so the answer depended on placement, which is worse. The two kinds of `pow` differed for 771 roots and 728 squares in a million. Leaving such machines out would stop jobs that use only exact operations, and that run anywhere today.
- *A launch of a Python kernel computes it,* since machines are compared for those. All 40 were right on both clusters. But the power of a NaN failed the job, and a round of a small solver took 0.32 ms instead of 0.12.
- *That launch gives only the correction,* which is zero for a NaN. Each power then makes more values, so an earlier export of an unchanged script was refused.

Both launches also need Python on the workers of a job that has only native kernels. None was kept.

A fourth way had the driver wait for a power that is used outside `repeat`, and pass on Python's number. That gave both of the report's numbers rightly. But each wait ends a block, so the export of an unchanged script with `u.sum() ** 0.5` in its loop, which resumes today, was refused in its first iteration. It also leaves `repeat` as it is, whose bits would then differ from a `for` loop's. It was not kept.

**Cost.** The number that is read can differ in its last bit from the one that a kernel is given.

**Test.** `test_a_power_that_the_driver_reads_has_pythons_bits` in `python/tests/test_values.py`.
