# A kernel missed a small change to an array in a package's tuple

Reports: new.

**How it showed.** The script gave a package's variable a tuple whose array differed from the old one in the twelfth digit. A kernel that named that variable on a line with `is` got the old array.

**Cause.** To keep [its identity](driver-22-objects-change-on-the-way.md), a host takes the package's own tuple if that has the same `repr`, which leaves out digits and items.

**Fix.** The tuple's arrays of numbers must have the same bytes too.

**Cost.** A copy of those arrays as the kernel is loaded.

**What remains.** Other items, such as a list of arrays, are still compared by `repr` (*tuple printed alike*). Comparing pickles was not tried: equal objects can have different ones, and would then lose their identity.

**Test.** `test_a_packages_compared_tuple_has_the_arrays_that_the_script_gave_it` in `python/tests/test_captured_objects.py`.
