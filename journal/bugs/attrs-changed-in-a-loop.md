# A loop's changes to a field's attributes were skipped

Found by an independent tester (a model), on drivers.

**How it showed.** A clock in `u.attrs` ended at 20 in place of 60.

**Cause.** Stencil's own objects were compared by identity alone.

**Fix.** Their `attrs`, and the public attributes that the script has added, are compared too.

**Cost.** Such a loop makes no points until it declares them.

**Test.** `test_a_count_is_saved_or_repeated` in `python/tests/test_restored_variables.py`.
