# A kernel got an earlier launch's number, if the two were equal

**Found by** an independent tester (a model), on values and arguments.

**How it showed.** After a launch with one hour, one with 3,600 seconds was given the hour.

**Cause.** Such a number is part of the kernel, which was looked up by `==`.

**Fix.** The numbers' pickles must be equal too.

**Cost.** Two small pickles at each such launch.

**Test.** `test_a_kernel_gets_its_own_number_and_not_an_equal_one` in `python/tests/test_numpy_functions.py`.
