# A kernel was refused for a package's constant that cannot be pickled

Reports: found by a whole run of the Python tests.

**How it showed.** A launch failed with "cannot ship the kernel: 'NoneType' object is not callable", depending on what else the process had imported.

**Cause.** The constants of `re` are whole numbers that forbid pickling. They counted as plain data, and one was sent because the script assigned an attribute of its name elsewhere.

**Fix.** A value of a package's subclass of a plain type is data only if it pickles. Otherwise the host keeps its own, or gets the stand-in if the script has set it.

**Test.** `test_a_constant_that_looks_like_data_but_cannot_be_pickled_stays_the_hosts` and the one that follows it in `python/tests/test_installed.py`.
