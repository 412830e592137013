# `--check` missed kernels that share scratch inside a block

Reports: driver 23.

**How it showed.** Two kernels that passed a flux through scratch in `job.repeat` gave 8 instead of 1, and the check passed.

**Cause.** Even the serial run gave each kernel in a block its own snapshot.

**Fix.** The serial run runs a block when the driver leaves it, and calls each kernel on the driver's objects, with its variables, and the containers, arrays and plain objects that they hold, put back as they were at its launch. Its fingerprint confirms that nothing else has changed.

**What remains.** Putting objects back was built, and works for those kinds. There is no general way to undo a change to another object, such as an `array.array` or a DataFrame, and the attributes of modules and classes are not put back. A kernel that has captured such a change still runs from its snapshot. Prints are not compared, by design.

**What was tried, and undone.** Those other objects were pickled at each launch, and copies took their places, as confirmed by the fingerprint. That found the breach with an `array.array`, a masked array and a Series. But scratch or a cache that kept a reference to the first launch's copy showed it to the next launch too, so a sound script that builds its solver on first use was called a breach. `test_and_scratch_may_refer_to_an_object_that_cannot_be_put_back` guards against that.

**Cost.** The serial run copies the arrays that a launch in a block can reach.

**Test.** `test_scratch_that_two_kernels_share_within_a_repeat_loop` and the next in `python/tests/test_check.py`.
