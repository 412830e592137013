# A log with a `newunit` was not flushed after its task

**Who found it.** A model, while it mended the flushing of drivers' files.

**How it showed.** In a driver, such a unit kept its buffer through a flush of all units. Tasks' logs were flushed by the same call.

**Cause.** gfortran's flush of all units leaves out those with negative numbers.

**Fix.** Each descriptor remembers its unit, which is flushed by its number.

**Cost.** None.

**Test.** The Fortran case of `test_a_log_ends_as_in_a_serial_run` in `python/tests/test_rollback_of_files.py`.
