# Hosts were sent the driver's handles within tuples

Reports: handles in tuples.

**How it showed.** A package behind another kept `(descriptor, mode)` in a private dictionary that it could clear. Kernels silently used the driver's descriptor, which they had not done at c052d20.

**Cause.** The [rule that keeps handles back](new-handles-sent-with-a-cache.md) looked only at the dictionary's own values.

**Fix.** It looks through containers and plain objects, to any depth.

**Cost.** *Cache of whole numbers* now covers caches that have one within an entry. Those are as they were at c052d20. So are [nested settings](new-settings-in-a-section.md) that had travelled only because their setter cleared something.

**Test.** `test_also_those_within_its_entries` in `python/tests/test_installed.py`.
