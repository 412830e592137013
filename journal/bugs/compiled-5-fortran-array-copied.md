# A name for a Fortran module's array arrived as a copy

Reports: compiled 5.

**How it showed.** With `flux = physics.flux`, a kernel called the routine that fills that array, and read the zeros of the launch.

**Cause.** Every array was pickled by value.

**Fix.** An array that lies in a variable of an f2py module arrives as a view of that variable (`_capture/fortran.py`). An allocatable one can be freed under a view, by a set-up call or by another launch. So it is still a copy, and a task after which the two differ is refused, with the remedy.

**Cost.** Such a copy is compared after each task.

**Test.** `test_a_name_for_a_fortran_array_is_still_that_array` and the one that follows it in `python/tests/test_f2py.py`.
