# A package's constant lost its identity if a helper compared it

Reports: new.

**How it showed.** After `angle = math.pi`, a kernel's `same(angle, math.pi)` was false, where `same` applies `is` to its arguments.

**Cause.** Only the constants that were named on a line with `is` [kept their identity](driver-22-objects-change-on-the-way.md).

**Fix.** If `is` may be given anything, all the numbers that the kernel's code names do, and the tuples that hold only numbers and installed classes. A host compares its own with them by class and bits, since `repr` hides a subclass and the sign of a NaN, and fails for a huge integer. It never takes one object of its own for two of the driver's.

**Tried and undone.** At first all tuples did. A host takes its package's own constant if that is printed alike, so any kernel with such a helper then missed a small change to an array in a package's tuple. And a module that the script had made was taken for a package, which failed the job.

**What remains.** Any other tuple can still lose its identity if only a helper compares it, since a host cannot always tell that its own is alike, and its own would not hold the strings or other items that the kernel has captured too (*package's tuple*).
With or without a helper, a package's own string or number can also stand for an equal one of the driver's ([*equal constants*](new-equal-constants.md)).

**Cost.** Fingerprints are unchanged, but a job from before this fix may be told once, in its next rerun, that such a kernel has changed.

**Test.** `test_a_helper_can_compare_with_a_packages_constant` and the tests that follow it in `python/tests/test_captured_objects.py`.
