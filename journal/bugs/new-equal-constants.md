# `is` can confuse equal constants in a kernel (open)

Reports: new.

**How it shows.** In a kernel, with or without a helper, and with no error:

- after `scheme = ocean.SCHEMES[0]`, where `ocean` is installed, `scheme is ocean.SCHEMES[0]` is false;
- after `ocean.STEP = float("0.5")`, `ocean.STEP is ocean.USUAL_STEP` is still true, if the package made them one object;
- `is` is true for two NumPy scalars that are only equal.

The values are right, and so is `==`. All three are older than [the fix for helpers](new-constant-compared-by-a-helper.md).

**Cause.** Strings travel by value, and a host keeps its package's own tuple or number if that is alike. Equal NumPy scalars are made one object on purpose: one from a restart point is a copy, and a rerun must give the same fingerprint.

**Tried and undone, for strings.** If a variable and a package's tuple were both named on lines with `is`, and the variable's string was an item of that tuple, it travelled with the item's place, and a host took its own item.
That mended the example, but a string from a restart point is a copy, and was then no longer that item. With `state.scheme is DEFAULT and DEFAULT in ocean.SCHEMES` in a kernel, a job whose driver was killed and run again ended with 9624 in place of 120, and reported success.
That job is right while all equal strings are one object. To keep the identity of all strings was not tried, since which equal ones are one object is an accident of each run.
[The fix for helpers](new-constant-compared-by-a-helper.md) only avoids spreading this case: for a helper, a host does not keep its own tuple if that holds strings.

**Tried and undone, for numbers.** A number that has an equal twin on a line with `is` was not taken from the host's package, and a host assigned each float that it was sent, even if its own was equal.
That mended the example. But after `ocean.STEP = ocean.USUAL_STEP`, a kernel that only calls the package's own test, `STEP is USUAL_STEP`, then got false, where it gets true today. To assign only such twins was not tried.

**Tried and undone, for scalars.** Those that are named on a line with `is` kept their identity, as Python's numbers do. That mended the example. But the kernel's fingerprint then changed when one of two names for a scalar was given a pickled copy, as a restart point does, and a rerun is refused for a changed fingerprint.
With the old fingerprint, the kernel's `is` would silently turn false after that restart. A refusal was not tried: it would also meet scalars that merely share a line with `is`, which are right today.

**Test.** `driver/equal_constants` among the known issues, alone and with `scalars`.
