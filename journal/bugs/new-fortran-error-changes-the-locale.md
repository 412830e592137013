# A Fortran error left the driver's thread in the C locale

Reports: found by tests that failed now and then.

**How it showed.** After a kernel failed inside a `read` in the reference run, the driver decoded text files as ASCII. Tests of the documents failed if they happened to follow that test in one process.

**Cause.** Fortran's run-time library changes the thread's locale for each statement of input or output. The jump out of a failed kernel skipped the change back.

**Fix.** `stops::catch` restores the locale after a jump.

**Test.** `test_an_error_in_a_fortran_read_leaves_the_drivers_locale_alone` in `python/tests/test_native_crashes.py`.
