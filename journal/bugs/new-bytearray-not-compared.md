# A rerun did not notice another `bytearray`

Reports: found in the review of driver 18.

**How it showed.** Kernels that captured different bytes in a `bytearray` had one fingerprint, so a rerun would have mixed them.

**Cause.** A fingerprint has the objects that the pickler visits, and pickle writes those bytes itself.

**Fix.** They are added, unless they are scratch.

**Test.** `test_a_rerun_compares_a_bytearray_unless_it_is_scratch` in `python/tests/test_captured_objects.py`.
