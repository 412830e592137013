# A set-up call reset what the kernel had captured

Reports: driver 5.

**How it showed.** `job.setup(model.initialise)` set `self.time = 0`, and the driver then advanced it. Every task saw 0. A set-up function that drew random numbers, or scaled an array in place, also left workers with other values than the driver's.

**Cause.** A host called the function on the loaded snapshot, which already held the effects of the driver's call and of all that followed.

**Fix.** `_hosting/setting_up.py` puts the snapshot's variables, containers and arrays back after each call. Two things stay as the host's call left them, since scripts rely on that: a number that was an address in the driver, such as a plan of FFTW, and an array that equals the driver's, to which compiled code may point.

**Cost.** Loading a snapshot with set-up functions walks its objects once more.

**Test.** `test_a_set_up_function_does_not_undo_what_the_driver_does_after_it` and the two that follow it in `python/tests/test_contract.py`.
