# A kernel missed a change to the sign of a package's NaN

Reports: new.

**How it showed.** After `ocean.FILL = -ocean.FILL`, where that is a NaN, `math.copysign(t, FILL)` in the package had the old sign in a kernel.

**Cause.** A host keeps its own value if that equals the driver's, and floats were compared by `repr`.

**Fix.** They are compared by their bits.

**Cost.** None.

**Test.** `test_the_script_may_change_the_sign_of_a_packages_nan` in `python/tests/test_installed.py`.
