# A package's constant lost its identity if a helper compared it

Reports: new.

**How it showed.** After `angle = math.pi`, a kernel's `same(angle, math.pi)` was false, where `same` applies `is` to its arguments.

**Cause.** Only the constants that were named on a line with `is` [kept their identity](driver-22-objects-change-on-the-way.md).

**Fix.** If `is` may be given anything, all the numbers that the kernel's code names do, and the tuples that hold only numbers and installed classes. A host compares its own with them by class and bits, since `repr` hides a subclass and the sign of a NaN, and fails for a huge integer. It never takes one object of its own for two of the driver's.

**Tried and undone.** At first all tuples did. A host takes its package's own constant if that is printed alike, so any kernel with such a helper then missed a small change to an array in a package's tuple. And a module that the script had made was taken for a package, which failed the job.

**A second fix.** A tuple with strings, or with an item that the kernel had captured too, still lost its identity: the host's own would not have held the kernel's copies of those.
Now the numbers, strings and tuples within a captured tuple of a package's are sent with their indices, and a host takes its own if they are equal. It then keeps its own tuple only if that holds exactly those objects. All equal strings of a snapshot are still one object, and fingerprints are unchanged.
At first only 1,000 parts of a tuple were sent so. Now all are, which costs some 50 µs for each in each snapshot: a launch that captured 100,000 strings so took 6 s, where it had taken 1.2 s.

**A third fix.** Lists of plain data and small arrays within such a tuple are sent with their indices too, and a host takes its own if that holds the very same objects, or has the same bits and layout. The guards then watch the host's own.
Since another kernel or a set-up function may change that, a host compares again whenever it returns to the kernel, and loads it afresh if they differ. It also restores the packages' variables before it loads any kernel.

**Tried and undone, for lists.** To put the kernel's copy in the place of the package's own tuple, if nothing else referred to that. A package whose set-up function had kept the tuple then found, in the next kernel, that it was not its own: 0 for 1.

**Tried and undone, for strings.** A host kept its own tuple if its strings were only equal to the kernel's. But all equal strings of a snapshot are one object, [as a rerun needs](new-equal-constants.md), so `second = ocean.TWINS[1]` arrives as the first. The tuple then kept its identity, but `same(second, given[1])`, which is right today, turned false.

**What remains** (*rest of package's tuple*). A tuple with a string that is only equal to another in such a tuple. And one that holds a dictionary, an object, a list of those, or an array that is a view, is read-only or has over a million bytes. Those were not tried: a list of objects can lead back to itself, and would be compared while it is half made, and Numba keeps the address of a large array.
With or without a helper, a package's own string or number can also stand for an equal one of the driver's ([*equal constants*](new-equal-constants.md)).

**Cost.** Each item of such a list costs as a tuple's does, and is compared again at each change of kernel. Fingerprints are unchanged, but a job from before this fix may be told once, in its next rerun, that such a kernel has changed.

**Test.** `test_a_helper_can_compare_with_a_packages_constant` and the tests that follow it in `python/tests/test_captured_objects.py`. For lists and arrays, `test_a_helper_can_compare_with_a_packages_tuple_of_lists_or_arrays` and the two after it in `python/tests/test_installed.py`.
