# A twin read on in an open unit

**Found by** an independent tester (a model), on the fixes for set-up calls and statics.

**How it showed.** A first call read its constants from a unit that `stencil_init` had opened. The sound job crashed at its third task.

**Cause.** The twin's variables were put back, and the unit's position was not.

**Fix.** A library that reads units has no twin while one is open.

**Test.** `test_a_first_call_may_read_an_open_unit` in `python/tests/test_sound_libraries.py`.
