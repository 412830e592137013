# `--check` missed kernels that share scratch inside a block

Reports: driver 23.

**How it showed.** Two kernels that passed a flux through scratch in `job.repeat` gave 8 instead of 1, and the check passed.

**Cause.** Even the serial run gave each kernel in a block its own snapshot.

**Fix.** The serial run runs a block when the driver leaves it, and calls each kernel on the driver's objects, with its variables, and the containers, arrays and plain objects that they hold, put back as they were at its launch. Its fingerprint confirms that nothing else has changed.

There is no general way to undo a change to another object, such as an `array.array` or a DataFrame. So those are pickled at the launch, and if the fingerprint differs, copies take their places. It must then confirm that too.

**What remains.** The attributes of modules and classes are not put back, nor are variables that only methods read; neither was tried. No copies are made if anything beside them cannot be pickled, and none is used that pickling has changed. A kernel that has captured such a change still runs from its snapshot. Prints are not compared, by design.

**Cost.** The serial run copies the arrays that a launch in a block can reach, and pickles those other objects.

**Test.** `test_scratch_that_two_kernels_share_within_a_repeat_loop` and the next three in `python/tests/test_check.py`.
