# A rerun skipped steps that had changed a buffer or a jitclass

**Found by** an independent tester (a model), who suspected it from the code.

**How it showed.** A loop counted its steps in a `BytesIO`, or in an instance of Numba's `jitclass`, outside its `State`. A rerun gave 3 for 6.

**Cause.** The first was compared by its position, and the second by its id.

**Fix.** Both are compared by their contents, as are a `StringIO` and Numba's typed lists and dictionaries. So no step after a change is skipped.

**Cost.** A digest of each at a restart point.

**Test.** `test_no_step_is_skipped_that_changes_compiled_data` in `python/tests/test_leads.py`.
