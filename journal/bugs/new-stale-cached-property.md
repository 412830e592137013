# A new object kept the cached property of an equal, earlier one

Reports: new, from the review of [the files that stay open](new-kept-open-file-emptied-or-doubled.md).

**How it showed.** Only kernels read a `functools.cached_property` that loads a file. The driver rewrote the file and made a new object, and kernels went on with the old value.

**Cause.** Both objects pickle alike, so hosts went on with the snapshot that their tasks had filled. Cached functions have a token that tells of a reset, and such objects had none.

**Fix.** Each empty cached property that a kernel can use has its object's token. When only those tokens change, a host keeps its snapshot and empties just those properties, since a new snapshot would drop the kernel's other caches. It keeps the last four sets of values, for equal objects that take turns. A value that holds a file open for writing stays, as it did. At first it did not, and the new tokens of a rerun emptied the file. Such a file now also gets its job's mark, so that another process goes on at its end.
A rerun still emptied a file in a closure, a descriptor or a mapped array. So a token now says which driver made it. While a host has any file open for writing, a token that may stand for the same object empties only floats and arrays.

**Cost.** A launch has a parameter for each such property. Beyond 32 they share them, and are emptied in groups. A script that makes an equal object at each step now computes its properties at each step, as plain Python does, and a host may hold five values of each. Over five equal objects that take turns compute theirs at each turn.

**What remains.** Other values are then stale, as they were before, and so is one that leads to such a file (*stale property*).

**Test.** `test_an_object_with_a_cached_property_that_is_replaced` and the three that follow it in `python/tests/test_caches.py`.
