# A package's constant lost its identity if a helper compared it

Reports: new.

**How it showed.** After `angle = math.pi`, a kernel's `same(angle, math.pi)` was false, where `same` applies `is` to its arguments.

**Cause.** Only the constants that were named on a line with `is` [kept their identity](driver-22-objects-change-on-the-way.md).

**Fix.** If `is` may be given anything, all the numbers that the kernel's code names do, and the tuples that hold only numbers and installed classes. A host compares its own with them by class and bits, since `repr` hides a subclass and the sign of a NaN, and fails for a huge integer. It never takes one object of its own for two of the driver's.

**Tried and undone.** At first all tuples did. A host takes its package's own constant if that is printed alike, so any kernel with such a helper then missed a small change to an array in a package's tuple. And a module that the script had made was taken for a package, which failed the job.

**A second fix.** A tuple with strings, or with an item that the kernel had captured too, still lost its identity: the host's own would not have held the kernel's copies of those.
Now the numbers, strings and tuples within a captured tuple of a package's are sent with their indices, and a host takes its own if they are equal. It then keeps its own tuple only if that holds exactly those objects. All equal strings of a snapshot are still one object, and fingerprints are unchanged.
At first only 1,000 parts of a tuple were sent so. Now all are, which costs some 50 µs for each in each snapshot: a launch that captured 100,000 strings so took 6 s, where it had taken 1.2 s.

**Tried and undone, for lists and arrays.** A host took its package's own, if those held the same items, and the guards then watched them. The case held.
But a package that uses such an array as its workspace, or fills such a list on demand, was then refused in a job that is right today. `test_a_package_may_work_in_a_tuple_that_the_kernel_captures` keeps that out.
A host also had to restore the packages' variables before it loaded a kernel. An object that reads one as it is unpickled then gave 2 for 4, where the previous kernel's value had served.
Another attempt put the kernel's copy in the place of the package's own tuple, if nothing else referred to that. A package whose set-up function had kept the tuple then found, in the next kernel, that it was not its own: 0 for 1.

**Tried and failed, for dictionaries, objects, and large or read-only arrays.** A host took its package's own for each of these too, and three kernels were run on each, with and without guards. The tuple kept its identity in all four.
With guards, a kernel was refused whose package uses the item as its workspace, unlocking it if need be. That kernel is right today. Without them, a kernel that adds 1 to the item through its captured name gave 2.5 and then 3.5, a result that depends on what its process has run. That kernel is refused today.
Once the captured item and the package's are one object, a host sees the same change after either task. It tells them apart today only because they are two.
To keep two objects and rewrite `is` in the kernel's bytecode was not tried. It would need new jumps and exception tables for each release of Python, and would not reach a helper in a package.

**Tried and undone, for strings.** A host kept its own tuple if its strings were only equal to the kernel's. But all equal strings of a snapshot are one object, [as a rerun needs](new-equal-constants.md), so `second = ocean.TWINS[1]` arrives as the first. The tuple then kept its identity, but `same(second, given[1])`, which is right today, turned false.

**What remains.** A tuple that holds a list, an array or another object that is copied, or a string that is only equal to another in such a tuple (*rest of package's tuple*).
With or without a helper, a package's own string or number can also stand for an equal one of the driver's ([*equal constants*](new-equal-constants.md)).

**Cost.** Fingerprints are unchanged, but a job from before this fix may be told once, in its next rerun, that such a kernel has changed.

**Test.** `test_a_helper_can_compare_with_a_packages_constant` and the tests that follow it in `python/tests/test_captured_objects.py`.
