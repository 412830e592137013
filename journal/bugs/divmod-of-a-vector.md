# `divmod` of a vector was transposed

**Found by** an independent tester (a model), on values and arguments.

**How it showed.** Two bins gave (2, 2) and (3, 7), for (2, 3) and (2, 7).

**Cause.** Every ufunc was mapped item by item.

**Fix.** One with several results fetches the vector.

**Cost.** None.

**Test.** `test_common_ones_do_not_raise` in `python/tests/test_numpy_functions.py`.
