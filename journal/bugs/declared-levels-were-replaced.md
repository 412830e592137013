# A `read` replaced the levels that the script had declared

Found by an independent tester (a model), on [the fix for fields' own levels](levels-of-another-field.md).

**How it showed.** A field was declared with `coords=` in metres, from a file in centimetres. After it had read the next file, its outputs had only the centimetres.

**Cause.** Only the declaration knew which axes the script had labelled.

**Fix.** The grid remembers those for each field.

**Test.** `test_declared_levels_outlast_later_arrays`, in `python/tests/test_other_coordinates.py`.
