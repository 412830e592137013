# `is` can confuse equal constants in a kernel (open)

Reports: new.

**How it shows.** In a kernel, with or without a helper, and with no error:

- after `scheme = ocean.SCHEMES[0]`, where `ocean` is installed, `scheme is ocean.SCHEMES[0]` is false;
- after `ocean.STEP = float("0.5")`, `ocean.STEP is ocean.USUAL_STEP` is still true, if the package made them one object;
- `is` is true for two NumPy scalars that are only equal.

The values are right, and so is `==`. All three are older than [the fix for helpers](new-constant-compared-by-a-helper.md).

**Cause.** Strings travel by value, and a host keeps its package's own tuple or number if that is alike. Equal NumPy scalars are made one object on purpose: one from a restart point is a copy, and a rerun must give the same fingerprint.

**Not tried.** No fix was tried for any of them, and none has been shown to be impossible. They were found too late to test a change to how every string and scalar is sent, and a mistake there would harm kernels that never use `is`.
The neighbouring fix only avoids spreading the first: for a helper, a host does not keep its own tuple if that holds strings.

**Test.** `driver/equal_constants` among the known issues, alone and with `scalars`.
