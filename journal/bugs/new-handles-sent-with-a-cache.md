# Hosts were sent the driver's handles

Reports: new, from the [fix of driver 9](driver-9-cleared-cache.md).

**How it showed.** A package behind another kept file descriptors in a private dictionary. If the script could reach a function that clears it, kernels read through the driver's numbers, and got wrong values.

**Cause.** A dictionary that may have been cleared is sent with what it holds.

**Fix.** Not while it holds a whole number, unless the script itself names the function. At first this missed [those within an entry](new-handles-in-tuples.md).

**Cost.** Hosts keep such a cache of whole numbers if the driver clears it through another package and fills it again before its next launch, as at c052d20. Nothing tells those numbers from handles (*cache of whole numbers*).

**Test.** `test_but_its_handles_stay_in_their_process` in `python/tests/test_installed.py`.
