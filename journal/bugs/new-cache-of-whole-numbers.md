# Hosts keep a cache of whole numbers that the driver has cleared

Reports: cache of whole numbers. It is still open.

**How it shows.** The driver clears a package's private dictionary through another package, and fills it again before its next launch. Kernels go on with the old entries: 2 instead of 4.

**Cause.** A dictionary with whole numbers is [not sent](new-handles-sent-with-a-cache.md), since they may be handles, and nothing tells hosts of the clearing.

**What was tried, and undone.** The driver added an entry and removed it, which leaves a gap in the dictionary's table until that is cleared. Once the gap had gone, and a variable of a package had changed, hosts were replaced. That mended the report, but did two harms:

- Making the gap again gave an emptied dictionary its table back, and so hid the clearing from [the guard of empty caches](driver-9-cleared-cache.md). Where two kernels used the cache, a script that is right today got 2, 2, 2, 2 instead of 2, 4, 6, 8.
- A sound script that clears a dictionary of handles, and changes a setting, started new hosts in every step.

It also missed a clearing for the sake of a file, one of a dictionary within, and one after which an entry was removed.

**Test.** `testing/known_issues/driver/cache_of_whole_numbers.py` shows the bug. `test_even_if_another_kernel_has_used_it` in `python/tests/test_installed.py` shows the first harm.
