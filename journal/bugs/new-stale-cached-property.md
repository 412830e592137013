# A new object keeps the cached property of an equal, earlier one (open)

Reports: new, from the review of [the files that stay open](new-kept-open-file-emptied-or-doubled.md).

**How it showed.** Only kernels read a `functools.cached_property` that loads a file. The driver rewrote the file and made a new object, and kernels went on with the old value.

**Cause.** Both objects pickle alike, so hosts go on with the snapshot that their tasks have filled. Cached functions have a token that tells of a reset, and such objects have none.

**Why it is open.** A fix was tried twice, and undone. Each object had a token, and a host emptied only the properties whose token had changed. But the very same object gets another token in a rerun, or once the driver has dropped its snapshot after many other kernels. Its property then ran again, and emptied the file that it had made. Keeping the values that may stand for an open file did not cover those two cases.
A token for the whole snapshot would load a new snapshot at each step of a script that makes one at each step. That would drop the kernel's other caches, and empty a file that it keeps open.

**Test.** `testing/known_issues/driver/new_object_keeps_a_cached_property.py`. `test_an_object_keeps_its_cached_property_through_a_rerun` in `python/tests/test_caches.py` guards against that fix.
