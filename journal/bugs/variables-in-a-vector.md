# A rerun parted a variable from the state that held it

Found by an independent tester (a model), on drivers.

**How it showed.** A total was 0 in place of 14640.

**Cause.** The state's objects were not sought inside a `Vector`, and a variable was saved by value even if the script had a name for it.

**Fix.** Vectors are searched, and a variable that the script can reach is saved as a reference to that one.

**Cost.** None.

**Test.** `test_a_count_is_saved_or_repeated` in `python/tests/test_restored_variables.py`.
