# A package's constant lost its identity if a helper compared it

Reports: new.

**How it showed.** After `angle = math.pi`, a kernel's `same(angle, math.pi)` was false, where `same` applies `is` to its arguments.

**Cause.** Only the constants that were named on a line with `is` [kept their identity](driver-22-objects-change-on-the-way.md).

**Fix.** If `is` may be given anything, all that the kernel's code names do.

**Cost.** None to speak of. Fingerprints are unchanged.

**Test.** `test_a_helper_can_compare_with_a_packages_constant` in `python/tests/test_captured_objects.py`.
