# A kernel missed a small change to an array in a package's tuple

Reports: new.

**How it showed.** The script gave a package's variable a tuple whose array differed from the old one in the twelfth digit. A kernel that named that variable on a line with `is` got the old array.

**Cause.** To keep [its identity](driver-22-objects-change-on-the-way.md), a host takes the package's own tuple if that has the same `repr`, which leaves out digits and items.

**Fix.** The host also walks both tuples, through lists, dictionaries and arrays, and compares numbers by their bits. It never keeps one that holds a class of the script's, which would be an earlier snapshot's.

**Cost.** That walk, and a copy of the arrays, as the kernel is loaded.

**What remains.** A library's objects, such as pandas series, are still compared by `repr` (*tuple printed alike*).

**Tried.** Comparing their pickles. A package's unchanged tuple then lost its identity once the driver had filled a cached property of an object in it, which is one wrong answer for another.

**Test.** `test_a_packages_compared_tuple_has_the_arrays_that_the_script_gave_it` and `test_a_packages_compared_tuple_has_what_repr_leaves_out` in `python/tests/test_captured_objects.py`. `test_a_host_does_not_take_its_packages_own_for_what_is_only_printed_alike` in `python/tests/test_installed.py` has a package's own tuples.
