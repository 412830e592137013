# Resuming an earlier version's export said that every Python kernel had changed

Reports: found in the review of driver 6.

**How it showed.** The unchanged script was told that each kernel "has other code, or captures other data".

**Cause.** An export holds hashes of pickled kernels, and their form has changed.

**Fix.** For such an export, the driver says once that it cannot tell. Native kernels are still compared.

**Test.** `test_an_earlier_versions_export_does_not_say_that_the_same_script_differs` in `python/tests/test_exports.py`.
