# From Python 3.12, a comprehension hid a carried variable

Reports: compiled 2.

**How it showed.** A loop had `[... for t in tracers]` and then `t += dt`. There was no warning, a rerun gave a wrong answer, and `repeat` accepted the block. A global was missed too, if a comprehension in the same function had its name.

**Cause.** Comprehensions are now compiled into the code around them, so their stores looked like assignments of the outer name, which was also listed as local.

**Fix.** `variables` and `own_variables` in `_capture/code_names.py` leave out what a comprehension does to its own variables, for every check that reads bytecode. `make test-newer-python` runs the tests of capture, state and loops under Python 3.13.

**Test.** Under Python 3.13, the cases with comprehensions in `test_a_variable_that_is_not_declared_is_named` and `test_state_that_the_workers_cannot_carry_is_refused`.
