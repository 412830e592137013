# A vector was narrowed to the type of an array

**Found by** an independent tester (a model), on values.

**How it showed.** `np.maximum(count, np.ones(2, "i4")) * 1000` gave -294967296 for 4000000000.

**Cause.** NumPy's function was applied to each item as a Python number, which takes the other operand's type. An array of 64-bit items does not.

**Fix.** The other operands are first promoted, as they would be beside such an array.

**Cost.** None.

**Test.** `python/tests/test_vector_types.py`.
