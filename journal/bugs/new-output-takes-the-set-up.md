# A resume's new outputs took the set-up's record and sample

**Found by** an independent tester (a model), on labelled data.

**How it showed.** Resumed at step 85, a new output began with step 0, and its first mean included the initial state.

**Cause.** Only outputs that the export had skipped the set-up.

**Fix.** New ones skip its writes and samples too. A first `write` whose samples all came before the export only sets the start of the next mean; it used to fail.

**Cost.** An output that only the set-up writes stays empty in a new folder, as it does with no `State`.

**Test.** `test_new_outputs_leave_out_the_set_up` in `python/tests/test_resumed_outputs.py`.
