# `is` can confuse equal constants in a kernel (partly open)

Reports: new.

**How it shows.** In a kernel, with or without a helper, and with no error:

- after `scheme = ocean.SCHEMES[0]`, where `ocean` is installed, `scheme is ocean.SCHEMES[0]` is false;
- after `ocean.STEP = float("0.5")`, `ocean.STEP is ocean.USUAL_STEP` is still true, if the package made them one object;
- `is` is true for two NumPy scalars that are only equal.

The values are right, and so is `==`. All three are older than [the fix for helpers](new-constant-compared-by-a-helper.md).

**Cause.** Strings travel by value, and a host keeps its package's own tuple or number if that is alike. Equal NumPy scalars are made one object on purpose: one from a restart point is a copy, and a rerun must give the same fingerprint.

**Fix, for the first.** If a variable and a package's tuple are both named on lines with `is`, and the variable's string is an item of that tuple, it travels with the item's place. A host takes its own item if that is equal.
Other strings travel as before, so a helper's `is` still misses them, and two that are only equal are still one. To keep the identity of all was not tried, since which equal strings are one object is an accident of each run.

**Cost.** Fingerprints are unchanged, but a job from before this fix may be told once, in its next rerun, that such a kernel has changed.

**Tried and undone, for numbers.** A number that has an equal twin on a line with `is` was not taken from the host's package, and a host assigned each float that it was sent, even if its own was equal.
That mended the example. But after `ocean.STEP = ocean.USUAL_STEP`, a kernel that only calls the package's own test, `STEP is USUAL_STEP`, then got false, where it gets true today. To assign only such twins was not tried.

**Tried and undone, for scalars.** Those that are named on a line with `is` kept their identity, as Python's numbers do. That mended the example. But the kernel's fingerprint then changed when one of two names for a scalar was given a pickled copy, as a restart point does, and a rerun is refused for a changed fingerprint.
With the old fingerprint, the kernel's `is` would silently turn false after that restart. A refusal was not tried: it would also meet scalars that merely share a line with `is`, which are right today.

**Test.** `test_a_string_from_a_packages_tuple_is_that_item` in `python/tests/test_captured_objects.py`. What remains is `driver/equal_constants` among the known issues, alone, with `helper` and with `scalars`.
