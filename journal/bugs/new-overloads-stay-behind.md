# A function under `register_jitable` was unknown to workers

Reports: new.

**How it showed.** The job failed with "Untyped global name", and so it did for a function with an `overload`.

**Cause.** Those enter the function in a table of the driver's Numba.

**Fix.** `_capture/overloads.py` sends its entries with the function. A host gives the copy its Numba type as an attribute, since the table would keep every snapshot alive.

**Cost.** None that is known.

**Test.** `test_a_function_travels_with_its_overloads` in `python/tests/test_jit.py`.
