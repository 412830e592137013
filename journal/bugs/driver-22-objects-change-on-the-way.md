# Some captured objects changed on the way

Reports: driver 22.

**How it showed.** `missing is np.nan`, `missing in [np.nan]` and `scheme is UPWIND`, for a tuple or a number, became false in a kernel. A subclass of a built-in type that converts its values converted them twice.

**Cause.** Numbers and tuples were sent by value wherever they were met. Pickle rebuilds a subclass through that class's own methods.

**Fix.** The NaN and infinity of NumPy and `math` travel by name. A number or a tuple keeps its identity if a variable holds it that the kernel's code may compare with `is`, as does a package's constant, and one that containers hold more than once (`_shipping/identities.py`). Fingerprints leave that out. A user's subclass with such methods is rebuilt by those of its base (`_shipping/subclasses.py`), unless it says how it is pickled.

**Cost.** A change to a float that is compared with `is` takes a new snapshot, where eight bytes used to be replaced. That holds for every float of a kernel in which the right side of an `is` is a local variable, an item or a call.

**Test.** `test_objects_that_a_kernel_compares_keep_their_identity` with the test before it and the four that follow it in `python/tests/test_captured_objects.py`.
