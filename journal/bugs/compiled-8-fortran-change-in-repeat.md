# `repeat` accepted a change to an f2py variable

Reports: compiled 8.

**How it showed.** A block with `physics.clock += 1` gave 3, where plain Python gives 6.

**Cause.** The attributes of a library's object were compared by identity, and f2py assigns in place.

**Fix.** `_lints/rebinding.py` compares the contents of the Fortran variables that the block names. Fortran may read any of them, so one that is first assigned after a launch counts as read.

**Cost.** Those variables are copied as a block begins.

**Test.** `test_a_block_that_changes_a_variable_is_refused` and the one that follows it in `python/tests/test_f2py.py`.
