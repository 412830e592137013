# `--check` missed kernels that share scratch inside a block

Reports: driver 23.

**How it showed.** Two kernels that passed a flux through scratch in `job.repeat` gave 8 instead of 1, and the check passed.

**Cause.** Even the serial run gave each kernel in a block its own snapshot.

**Fix.** The serial run runs a block when the driver leaves it, and calls each kernel on the driver's objects, with its variables put back as they were at its launch. Its fingerprint confirms that nothing else has changed.

**What remains.** Putting variables back does not undo a change to an object in place, so a kernel that has captured such an object still runs from its snapshot. Prints are not compared, by design.

**Cost.** None.

**Test.** `test_scratch_that_two_kernels_share_within_a_repeat_loop` in `python/tests/test_check.py`.
