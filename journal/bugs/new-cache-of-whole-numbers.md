# Hosts kept a cache of whole numbers that the driver had cleared

Reports: cache of whole numbers.

**How it showed.** The driver cleared a package's private dictionary through another package, and filled it again before its next launch. Kernels went on with the old entries: 2 instead of 4.

**Cause.** A dictionary with whole numbers is [not sent](new-handles-sent-with-a-cache.md), since they may be handles, and nothing told hosts of the clearing.

**Fix.** It is still not sent. `_shipping/resets.py` adds an entry and removes it, which leaves a gap in the dictionary's table until that is cleared. Once the gap has gone, and a variable of a package has changed, a token changes, and hosts are replaced. That is always allowed, whereas clearing a host's own would be wrong if the driver had put the package's defaults back.

**What remains.** At first every clearing counted, but a sound script that clears in each step would then start hosts in each. So one for the sake of a file is missed. Only an outer dictionary that tasks fill by its name is watched, and an entry that the driver removes after refilling it leaves a gap too; no fix for those was tried (*rest of cache of whole numbers*).

**Cost.** Each such change with a clearing starts new hosts. The dictionary's outgrowing its table passes for a clearing. The count of entries is read from CPython's memory.

**Test.** `test_even_if_the_driver_fills_it_again_with_whole_numbers` in `python/tests/test_installed.py`.
