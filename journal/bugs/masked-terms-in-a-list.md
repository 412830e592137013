# Masked items in a list were counted

**Found by** an independent tester (a model), on values and arguments.

**How it showed.** A sum was 2e20 for 46.

**Cause.** Only the outermost object was asked for a mask.

**Fix.** A list that holds masked arrays is stacked with its masks.

**Cost.** A pass over each list that a kernel returns.

**Test.** `test_masked_items_in_a_list_are_left_out` in `python/tests/test_numpy_functions.py`.
