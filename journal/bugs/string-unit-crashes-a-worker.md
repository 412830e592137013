# A Fortran set-up call that wrote to a string crashed its worker

**Found by** a developer (a model), while mending [another bug of units](undone-call-leaves-a-unit-open.md).

**How it showed.** A call that made a file's name with `write(name, ...)`, or read a number from a string, ended in a segmentation fault in `_gfortran_ftell_i8_sub`. It took a library with any `read` statement. Commit 9819ecfa ran it.

**Cause.** A worker asks each unit for its position, to see what a call has changed. In gfortran 12, a read or a write of a string leaves a unit with a negative number and no stream, and `ftell` follows the null pointer. Version 16 closes that unit.

**Fix.** A negative unit is first asked for its `share`. A file's is `NODENY`, and the leftover's is `DENYRW`.

**Tried.** `fnum` and `inquire(name=)` crash in the same way, and `opened=` and `named=` say yes.

**Cost.** A unit from `newunit` is not seen if it was opened with DEC's `share='denyrw'`, or before gfortran 8.

**Test.** `test_it_may_write_and_read_a_string` in `python/tests/test_units_of_fortran.py`.
