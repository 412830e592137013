# A vector was narrowed to the type of an array

**Found by** an independent tester (a model), on values.

**How it showed.** `np.maximum(count, np.ones(2, "i4")) * 1000` gave -294967296 for 4000000000.

**Cause.** NumPy's function was applied to each item as a Python number, which takes the other operand's type. An array of 64-bit items does not.

**Fix.** The other operands are first promoted, as they would be beside such an array.

**Cost.** None.

A second tester (a model) found that `np.ldexp` still took a vector's integers for 16-bit floats. Making them doubles first was taken out, since a vector of booleans then differed from NumPy, which does use 16-bit floats for those. A vector of integers and floats also overflowed in `np.power`, since each item kept its own type. Now every function that waits in any case is applied to the fetched array, so NumPy chooses the types itself.

A vector of booleans is still widened beside a narrow array in `+`, `-`, `*`, `/`, `minimum` and `maximum`, since the workers compute those, and have no narrow types.

**Test.** `python/tests/test_vector_types.py`.
