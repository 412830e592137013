# NumPy took values for plain objects

**Found by** an independent tester (a model), on values and arguments.

**How it showed.** `np.nan_to_num` kept a NaN, and `np.sum` of three true comparisons was `True`.

**Cause.** A value had no `__array__` and no `__array_function__`.

**Fix.** Both wait for it. A test runs NumPy's public functions over values and vectors. It found one more difference, which stays: the square of a boolean is a boolean, and not an `int8`. One more operation there would change the record of every job that squares a value.

**Cost.** Such calls on lists of values now wait, so they are refused inside a block.

**Test.** `test_each_function_agrees_with_numpy_or_raises` in `python/tests/test_numpy_functions.py`.
