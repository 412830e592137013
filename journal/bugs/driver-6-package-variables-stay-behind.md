# Variables that a script set in an installed package did not travel

Reports: driver 6.

**How it showed.** Workers kept the default for `ocean.density = ocean.quadratic`, for a dataset, for a number beside a function in a dictionary, for a value that is read five calls deep, and for a number in a package that the kernel's package imports.

**Cause.** Only plain data was sent, only from packages that the kernel named, and calls were followed to a depth of four.

**Fix.** `_shipping/calls.py` follows calls to their end, across packages. `_shipping/assignments.py` also sends the functions, tables and entries that the kernel can read, and anything else that the driver's code assigns. What cannot be pickled arrives as a stand-in, whose use fails the job and names `job.setup`. So nothing is refused that no task uses. What is sent only in case it has changed stays out of the fingerprint, or a rerun would be refused for a package's own business.

**Cost.** A snapshot of a kernel that uses such a package may be larger. Launches that need no new snapshot test a few more guards. Two gaps remain, since nothing records what a package held at its import. A private variable of a package that the kernel reaches only through another is sent only if the script assigns it or names the function that does, or if it is a float or an array that the driver's calls assign. And an object that cannot be pickled, or is neither data nor callable, may go unnoticed if one of the package's functions puts it into a container.

**Test.** `test_what_the_script_sets_travels` and the two that follow it in `python/tests/test_installed.py`.
