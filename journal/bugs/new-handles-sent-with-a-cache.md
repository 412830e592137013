# Hosts were sent the driver's handles

Reports: new, from the [fix of driver 9](driver-9-cleared-cache.md).

**How it showed.** A package behind another kept file descriptors in a private dictionary. If the script could reach a function that clears it, kernels read through the driver's numbers, and got wrong values.

**Cause.** A dictionary that may have been cleared is sent with what it holds.

**Fix.** Not while it holds a whole number, unless the script itself names the function. At first this missed [those within an entry](new-handles-in-tuples.md).

**Cost.** Nothing tells a cache of whole numbers from one of handles, so [hosts are replaced](new-cache-of-whole-numbers.md) when the driver clears that.

**Test.** `test_but_its_handles_stay_in_their_process` in `python/tests/test_installed.py`.
